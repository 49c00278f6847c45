# 2684. A receiver that was told `paid` is not paid after a restore, if its sender's wallet misses the signature too

- State: fixed
- Class: A
- Takes: a restore, after the receiver's ledger and its wallet's disk are destroyed, and the origin and the connectors have lost the signature too
- Found by: a review
- Tests: `TestAPaymentThatWasToldPaidOutlastsTheLossOfAllButItsFirstLedger`, `TestASilentOriginDelaysTheNewsOfAPaymentByThreeSeconds`, `TestAReceiverWhosePaymentIsLostWithBothWalletsIsListedAndPaidOnce`

**How it shows.** It is what remains of bugs 2401 and [2800](2800-a-restarted-origin-has-no-spare.md). The last hop executes, and its receiver is told. Before the signature has reached a ledger that survives,
every replica of the last ledger is destroyed with its wallet's disk, and the origin and the connectors lose their memory. The surviving hops are refunded. A spare that is still on the wire is lost in the same way, and an origin needs two looks to [notice a silent site](2669-spare-unused-when-a-site-goes-silent.md).

**The fix.** The receiver's wallet says `paid` only once the origin has answered its `WantKept`. The origin does so when its first hop has ended, and its own disk has synced the signature. Events, webhooks, the history and reads of one payment all wait. [The design](../keeping-a-signature.md) has the options and the cost.

**What remains** is in [2991](2991-every-copy-of-a-signature-is-lost.md): the wait ends after 3 s, and a balance shows the money as soon as the ledger has it.

**Why it was missed.** It was not. `lab/check` and the simulator excuse it by name, since we had argued that it could not be fixed.

## Before the fix

**What the user sees, and what to do.** The receiver's ledger lists the lost hop as `in_doubt`, with the payment's ID, the customer and the amount. Its operator finds `paid` in its own records, and [has the suspense account pay](../../docs/guides/reconciling.md#end-what-is-in-doubt), which happens at most once.
The sender's wallet lists it from its refunded first hop, and the last connector from its refunded incoming one. If the restores have lost both of those too, any hop that is left has its next ledger list it. If none is left, the restore names the lost window.

**Why it is hard to fix.** A majority of the last ledger's disks is destroyed, with every other copy of the signature, and that ledger commits nothing until every hop has expired. The brief excepts both. The part in which the receiver's wallet survives could be fixed, and is bug 2800. In the rest, the payment cannot be put back on every hop, for this reason.

1. Let the receiver's side send whatever it likes to other firms before its hop executes, and wait until that is saved. Take two runs that are the same until its `Claim` is about to commit.
2. In the first, the claim commits, the receiver reads its balance, and the site is destroyed before any later message leaves it.
3. In the second, the site is only paused, until after every expiry. The claim is then too late, and the last hop is refunded.
4. Everybody else sees the same in both until the first hop expires, so they do the same. If they refund, the first run is this bug.
5. If they execute, the second run charges an honest sender, pays an honest receiver nothing, and leaves the money with a connector. A mere pause would then do what now takes a lost ledger.
6. If they wait, a universal escrow does not expire, and a silent firm strands others' money, against promise 6.

Only step 2 can be attacked: the ledger would have to hide a committed execution from its account's holder until the first hop had executed too. Its reads would then no longer show what is committed, and a silent firm could keep a receiver from its money.
An outcome that is safe elsewhere before any hop shows it is what notaries give, so atomic mode does not have this bug.

**Not built.** The origin could save each spare on its ledger, or claim with it at once. That would narrow the case to the time on the wire, for a write with each payment. To claim at once would also charge senders before the hops between had executed.

**A second reader found that it proves less than it says.** Steps 1 to 4 and 6 hold: no rule has every hop execute in the first run and none in the second.

- Step 5 needs a connector that cheats. An honest one that had been paid could pay the receiver late. Connectors are not trusted, so the step stands.
- It does not follow that the receiver must bear the loss, or that nobody can be told. After the restore the two runs differ, since only the first has one.
  If the receiver's wallet had another firm save its intent to accept before it claimed, the restored ledger could list each such payment as a break, and its suspense account could pay. An intent is no signature, so it charges nobody. That would add a round trip and a commit to every universal payment.
  With no such cost, the last connector could list as in doubt each incoming hop that expired during the outage, and whose payout the ledger has lost. That would name these payments among all that were never answered.

**What was built then.** The receiver's wallet keeps its signatures [on its disk](2720-a-paid-local-payment-is-refunded.md), so it no longer loses them by a restart. `TestAReceiverKeepsAPaymentThoughBothWalletsRestartAsItsLedgerIsLost` fails without that.
It does not help if that disk is lost, or its power within a second, or if only a standby is left, which is not sent the ledger's word.

**Why the list is no fix.** By steps 1 to 5 the sender is refunded, and no connector is out of pocket. So the receiver can be paid only with the operator's money, and the loss moves and does not end.
Intents were not built, since a wallet can save one and then decline. The list without them names every universal offer to that ledger that ran out in the lost window or the outage, and only the provider's own records can tell the paid ones from the rest.
