# 2991. A universal payment that was told `paid` is in doubt after a restore, if every copy of its signature is destroyed

- State: open
- Class: A
- Takes: a restore, after every ledger and every disk that has the signature is destroyed
- Found by: a review
- Tests: `TestAPaidPaymentWithinOneLedgerOutlastsARestoreAndTheLossOfItsWalletsDisk`, `TestAReceiverThatWasToldPaidKeepsThePaymentThoughBothWalletsLoseTheirDisks`, `TestAPaymentThatWasToldPaidOutlastsARestoreAndAPowerCut`, `TestAPaidPaymentWithinOneLedgerIsListedAfterARestoreAndPaidAtMostOnce`, `TestAPaidPaymentOverTwoRestoredLedgersOutlastsARestartOfBothWallets`, `TestAnOperatorEndsWhatIsInDoubt`

**How it showed.** It is what remains of [2720](2720-a-paid-local-payment-is-refunded.md). The order ended as `refunded`, with the code `lost_in_restore`, seconds after the ledger had opened.

**What was fixed.** A review found that the first argument claimed too much, since a connector and the sender both have the signature.

- Each connector now keeps its payouts' signatures in the file `signatures-paid`, and brings one back if its hop is frozen. The payment is then a `blocked` break, since a signature has no date and that connector gains by it. `relay ledger settle --all --unvouched` charges the sender, and every hop is paid.
- A sender that was told `paid` has the receipt. `relay ledger settle --receipt` executes its escrow with that, on any route, and whatever has become of the nodes' files.
- Nothing is refunded unasked, so there is time for both.

**What the user sees, and what to do.** If no copy is left, the escrow is listed as `in_doubt`, and a read of the order is `unavailable`. The operator [ends that](../../docs/guides/reconciling.md#end-what-is-in-doubt) from its own records: the suspense account pays the receiver, at most once, or nobody does. The sender is refunded, as `lost_in_restore`.
Within one ledger that takes the loss of the ledger, of its wallet's copy and of the receipt. On a longer route it takes that of every ledger, both wallets' copies and every connector's too.

**Why it is hard to fix.** Take two runs that are the same until the backups. In one the receiver then accepts, and in the other it declines. Then every party that took part loses all that it has had since.
What is left is the same in both, so no rule can end the payment rightly in both. It can only say that it does not know. A party outside the payment that is told before the customers could tell them apart. That is a notary, and atomic mode does not have this bug.

**A power cut no longer destroys the last copy.** The files were synced once a second. Now a receiver is told `paid` only once the origin's ledger and the origin's disk both have the signature, as [the design](../keeping-a-signature.md) describes. A sender's `paid` carries the receipt, which is a copy of its own.

## What remains

| Case | Can it be fixed? |
|---|---|
| Every ledger on the route is destroyed, with the disks of its wallets and connectors. | No, by the argument above. A payment within one ledger has no other firm, and to require one would end that ledger's independence. |
| The signature reaches no other firm for 3 s, the receiver is told all the same, and its ledger and its wallet's disk are then destroyed. | Not by any wait. While the site is cut off, the first hop expires, and no ledger that survives can pay any more. To wait for ever would let one dead firm stop all of another's webhooks. |
| The receiver acts on its balance, which shows the money before it is told. | Only by a ledger that hides what it has committed. It was not built. The window is the time that the signature takes to reach the origin. |
| Every ledger on the route is destroyed, and each wallet and connector has had over 600,000 universal payments since the backup. | Yes, by larger files, and it was not built. A node does not know when backups are taken, so any bound can be passed. Backups that are taken more often avoid it. |

In each case the hop is listed as in doubt if any ledger has a trace of it, the restore names the lost window, and nothing is paid twice.

**The tests.** The first two are marked, and show the first two cases: the receiver is told `paid`, and has none of its 100 after the restore. The others pass.
