# 2991. A universal payment that was told `paid` is refunded if all its ledgers and all its wallets' disks are lost

- State: open
- Class: A
- Takes: a backup that is taken while the offer is open, a restore of each ledger on its route, and the loss of the memory and the disk of every node of both its wallets
- Found by: a review
- Tests: `TestAPaidPaymentWithinOneLedgerIsNotRefundedAfterARestoreAndARestart`, `TestAPaidPaymentOverTwoRestoredLedgersOutlastsARestartOfBothWallets`

**How it shows.** It is what remains of [2720](2720-a-paid-local-payment-is-refunded.md). The order ends as `refunded`, with the code `lost_in_restore`, which says that it may have been told `paid`.

**Why no fix exists.** Take two runs that are the same until the backups. In one the receiver then accepts, and in the other it declines. Then every machine that took part loses all that it has had since.
What is left is the same in both, so the payment ends in the same way in both, against the answer that was given in one.
Only a party outside the payment that is told before the customers could tell them apart. That is a notary, and atomic mode does not have this bug.

**The files are bounded,** which the argument does not cover. The same follows if the wallets lose their power within a second of the payment, or if the origin has paid over 600,000 universal payments since the backup.

**An independent review** finds the argument sound only if every machine that took part forgets, and the bug takes less than that.
A connector takes part too, and has claimed with the signature. In the second test it keeps its process and its disk, so it could tell the two runs apart if it kept what it claims with. A customer that has saved its receipt could do so on any route.
The power cut is not covered either, since a wallet could sync before it says `paid`. So no fix exists for a payment within one ledger whose receipt nobody kept. For the rest one is possible, and has not been tried.
