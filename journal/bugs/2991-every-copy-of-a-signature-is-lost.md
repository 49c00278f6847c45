# 2991. A universal payment that was told `paid` is in doubt after a restore, if every copy of its signature is destroyed

- State: open
- Class: A
- Takes: a backup that is taken while the offer is open, a restore of each ledger on its route, and the loss of the signature by its wallets, its connectors and its sender
- Found by: a review
- Tests: `TestAPaidPaymentWithinOneLedgerOutlastsARestoreAndTheLossOfItsWalletsDisk`, `TestAPaidPaymentWithinOneLedgerIsListedAfterARestoreAndPaidAtMostOnce`, `TestAPaidPaymentOverTwoRestoredLedgersOutlastsARestartOfBothWallets`, `TestAnOperatorEndsWhatIsInDoubt`

**How it showed.** It is what remains of [2720](2720-a-paid-local-payment-is-refunded.md). The order ended as `refunded`, with the code `lost_in_restore`, seconds after the ledger had opened.

**What was fixed.** A review found that the first argument claimed too much, since a connector and the sender both have the signature.

- Each connector now keeps its payouts' signatures in the file `signatures-paid`, and brings one back if its hop is frozen. The payment is then a `blocked` break, since a signature has no date and that connector gains by it. `relay ledger settle --all --unvouched` charges the sender, and every hop is paid.
- A sender that was told `paid` has the receipt. `relay ledger settle --receipt` executes its escrow with that, on any route, and whatever has become of the nodes' files.
- Nothing is refunded unasked, so there is time for both.

**What the user sees, and what to do.** If no copy is left, the escrow is listed as `in_doubt`, and the order stays `pending`. The operator [ends that](../../docs/guides/reconciling.md#end-what-is-in-doubt) from its own records: the suspense account pays the receiver, at most once, or nobody does. The sender is refunded, as `lost_in_restore`.
Within one ledger that takes the loss of the ledger, of its wallet's copy and of the receipt. On a longer route it takes that of every ledger, both wallets' copies and every connector's too.

**Why it is hard to fix.** Take two runs that are the same until the backups. In one the receiver then accepts, and in the other it declines. Then every party that took part loses all that it has had since.
What is left is the same in both, so no rule can end the payment rightly in both. It can only say that it does not know. A party outside the payment that is told before the customers could tell them apart. That is a notary, and atomic mode does not have this bug.

**A node's copy is lost more easily than its disk.** The files are synced once a second, and keep the latest 600,000 signatures or more. So a power cut within a second of the payment destroys a copy, as do that many later payments.
A wallet could sync before it says `paid`. That would make its disk one more replica of the ledger, which every universal payment would wait for, and the same argument would hold for the loss of that one. The brief counts as saved what a majority of the ledger's replicas has, and that majority is destroyed here.
The answer `paid` carries the receipt, so the sender has a copy that neither case touches.

## What is left to do

**What to try.** The argument holds only if every copy is destroyed, and a power cut or later payments can destroy one. Sync the signature before saying `paid`, and at another firm too.

**The tests.** In the marked test the receiver is told `paid`, and has none of its 100 ten minutes after the restore. The unmarked tests pass, and keep the harm from growing.
