# A universal payment that is in flight when its middle ledgers are restored

**The problem.** [Bug 1001](bugs/1001-two-middle-ledgers-restored.md): the outside check once saw a connector keep a payment with no break, while an operator paid for it. Ordinary forwarding and reconciling both act on a lost hop, and they raced.

**The decision.** What a connector finds in a slot of a restored ledger does not show that the payment stopped there. So it keeps its incoming escrow until that is claimed, disclaimed or expires, and once it is paid it may always pay the restored ledger's hop.

The sweep plays one payment over four or five ledgers, with a deadline of 3 s. It has 11 sets and orders of lost ledgers, 14 outages from 0.2 to 40 s, two times for the receiver's answer, and restores that are together or 0.7 s apart.
These rows are of the 616 runs. They have A, B, C and D, and lose B and then C.

| Outage | Before | After |
|---|---|---|
| up to 2 s | paid on every hop | the same |
| 2.3 s, so that B opens at the deadline | paid on two hops of four; a connector keeps it in silence | paid on every hop |
| 2.6 to 18 s | in 13 runs of 14 the sender is refunded, and the operator pays | paid on every hop |
| 40 s, when the hop on A has expired | the sender is refunded, and the operator pays | the same |

The last row was one `unpaid` break, and was thought to be beyond help, since A must refund at the expiry. But the origin can claim before that, and [now does](bugs/2408-a-hop-expires-during-a-restore.md).

## The three rules

| Rule | Without it | In the model |
|---|---|---|
| A connector's universal escrow that was prepared and refunded in the new era can still be reinstated. | The bug as it was filed. | `N=4 UNIVERSAL ANEW_IS_FINAL` |
| No hand-back of an escrow that is older than the onward ledger's era. | The third row. | `HAND_BACK_IN_DOUBT` |
| A connector follows every universal escrow that was held when the era began, and lists a surplus even where it has no account. | The origin claims the first hop as the second expires on a sound ledger, and nothing says who has the money. | It has no surplus; a story covers it. |

The second rule had a price. A universal payment that was in flight at a restore, and that failed, was refunded at its expiry and no sooner. [The origin's word](#handing-back-on-the-origins-word) now frees it.

## Options

- **Never prepare a lost hop again.** A connector without its disk cannot tell a lost hop from one that it never made, so every payment that met the outage would fail. It would still need the second rule.
- **Keep each restored ledger shut until the others have reconciled.** That does not help when the receiver answers after they have all opened.
- **Have the origin claim from the last hop backward,** and stop at a final refund. It needs no surplus, but one ledger that is still down would let the first hop expire.

## Wrong guesses

- The model had missed the bug for two reasons. It lacked the origin's claims, and it asked for every hop only of a payment that was confirmed before the restore. It now asks that of any payment none of whose hops has expired.
  It holds for four ledgers and two restores (7.2 million states), and for three ledgers and three (5.7 million).
- The first fix put such a refund in doubt for its payee too. The sweep passed, and Spin refuted it in a second (`ANEW_IS_LOST`). For an hour after B's restore, a connector that a restore of C had stranded would have waited for B to ask, and listed nothing.
- The second rule first allowed for the skew of clocks. A payment that began just after a restore then stayed locked until its expiry. A restore takes far longer than any skew, so the allowance went.

## Handing back on the origin's word

The second rule also kept a connector from finishing until those escrows expired ([bug 1340](bugs/1340-reconciling-waits-for-an-expiry.md)). Its audit now sends the origin `Stuck` at each look.
The origin probes the hops in order, and answers `Disclaim` if none has executed, none beyond the closed slot is held, and the last can never be filled. At its next look the connector reads its own slot again, and hands back.

That needs no new trust. The hand-back costs the connector nothing, and an origin that lies costs the operator only what it could by not claiming. Nothing waits for the answer, so a silent origin leaves things as they were.

| | Before | After |
|---|---|---|
| `TestLedgersReconcileUnderLoad` | over 10 minutes | 43 s, with rounds of 2.4 to 4.8 s |
| The sweep above | passes | passes |
| `sim --restore --seeds 2000` | seed 1655 fails (bug 1003); 29,583 orders are paid | the same seed; 29,673 are paid, since some have time for another attempt |
| The model, for three ledgers and three restores | 5.7 million states | holds, 9.4 million |
| The model, for four and two | 7.2 million states | holds, 14.1 million |

**Wrong guesses.** Both first ideas were that only the later hops matter, so that a last connector could hand back at once. Spin refuted that (`LATER_HOPS_ONLY`): after two restores the first hop may have been put back from a last one that is lost since.
It is not enough to stop watching such an escrow either. The origin's claim could land after the connector's last look, and it would keep the money in silence.

The model's probes are separate steps, and the word may be used however late. It has no bars and no `Prepare` on its way, so the rule for an empty last slot rests on argument.

## The last copy of a signature

[Bug 1004](bugs/1004-paid-before-the-signature-had-left.md): a receiver hears `paid` when its own ledger executes, and the signature then takes a few commits to reach the first hop. If the ledgers that have it are lost meanwhile,
the hops that are left are only held, and were refunded. The simulator's audit and the model had both taken "confirmed" to mean that the sender was told.

| Option | Why, or why not |
|---|---|
| Tell the receiver only once another ledger has the signature | Its balance shows the money at once, and a connector that never claims would hold the news back. |
| Send every signature to its origin | One more message for each universal payment. |
| Have the wallet answer for its signatures in the new era | The first hop expires within a minute, and a real restore takes longer. It would have passed the check, and helped nobody. |
| **Send the latest ones when the ledger's stream ends** | Chosen. It costs a payment 120 bytes of a ring, and a failover a few claims that connectors are making anyway. |

The model holds if the claims come before the last ledger acts in its new era. It fails if they may come at any time (`SIGNED_ANY_TIME`), since the receiver can then decline a thawed escrow first.
It makes the origin's claims in one step. If one of those ledgers is down past its expiry, a connector keeps the money, and the origin lists an `undelivered` break.

**What remained.** If the wallet died with its ledger, every copy of the signature could be gone, and this page argued that no rule could help. The second option does, and is now built too ([bug 2401](bugs/2401-paid-and-unpaid-after-a-restore.md)).

**An independent trial** had a wallet decline a payment of four hops and yet send `Signed`, at 60 moments in the simulator. No connector lost. But the sender can be charged, and told `paid`, while the last hop is refunded and a connector keeps the money.
`Signed` now needs the last ledger's proof ([bug 2403](bugs/2403-paid-on-a-bare-signature.md)). The signature also reached a standby that had taken over. It crashed an origin that had lost part of its directory ([bug 1821](bugs/1821-signed-crashes-an-origin.md)).

## Where the fixes meet

The fixes of bugs 1001, 1251, 1258, 1259 and 1340 were attacked together, by a random search in the simulator that is not kept. Each run had one universal payment over three to five ledgers, each lost with even chance, with its own backup and an outage of up to 40 s.
The receiver accepted, declined or kept silent, the order was repeated, and half the runs paused or wiped a connector or a wallet.

| Runs | What was added | What was checked | Found |
|---|---|---|---|
| 800 | Nothing, and no outage beyond 12 s | The whole audit | Nothing |
| 1,000 | Three ways to lack a stub, and pauses of 30 s | No key pays twice, `refused` and `deadline_passed` are true, and a partly paid payment has a break | [Bug 1581](bugs/1581-a-frozen-hop-does-not-speak-for-a-key.md), twice |
| 4,500, after its fix | Orders with no deadline | The same | In three, a first connector was paused past its expiry and lost its own money, which is its stated risk |
| 700 | A connector that puts nothing back, and lists no surplus | The same | Nothing |

[Bug 1580](bugs/1580-deadline-passed-on-a-lost-hop.md) was found by reading, and needs two connectors to be away. The search had no atomic payments, waivers, late signatures or second restores of one ledger.
