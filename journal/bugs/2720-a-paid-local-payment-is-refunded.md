# 2720. A universal payment that was told `paid` is refunded after a restore of all its ledgers, if its wallets have restarted

- State: open
- Class: A
- Takes: a backup that is taken while the offer is open, a restore of each ledger on its route, and a restart or takeover of the wallets at both ends
- Found by: CI
- Tests: `TestAPaidPaymentWithinOneLedgerIsNotRefundedAfterARestoreAndARestart`, `TestAPaidPaymentOverTwoRestoredLedgersOutlastsARestartOfBothWallets`

**How it shows.** [The test of a provider's life](../a-providers-life.md) met it in two of its first six seeds. The backup has the escrow, and the lost window has the acceptance, the receipt and both webhooks.
After the restore the payment is `pending` again, and then `refunded` as `withdrawn`, with webhooks that say so.

**Cause.** It is the other half of [2685](2685-a-local-offer-lapses-after-a-restart-too.md). The wallet cannot tell whether the offer was accepted or declined in the lost window, and refunds it. Its only hop and both its wallets are in the one place, so no other party has the signature.

**Across ledgers** the receiver's wallet can bring it back, which is [bug 2815](2815-a-restarted-origin-forgets-what-was-paid.md). It is still refunded, with no break, if that wallet has restarted too, has since been paid 16,384 more, or does not answer before the connectors finish.

**With a pooled end it is fixed,** as [bug 2813](2813-a-posted-payment-is-refunded.md), unless the core had yet to be told, or stays silent until 5 s after the ledger opens. A payment that it has posted then ends as `already_posted` or `already_debited`.

**Why the rest is open.** If the wallet's memory and disk go with the ledger, two runs leave the same backup and nothing else: in one the receiver accepted, and in the other it declined. Either end breaks one of those answers.
Such a payment is then lost as one is that began after the backup. Atomic mode does not have this bug, since the notaries keep the verdict.

**Not built.** A wallet that only restarts could keep its latest signatures in a file, and a standby could note them as it follows the ledger. That would narrow this bug to the loss of those too.
But such a file can miss that a first restore ended in a refund. After a second restore from the same backup it would then pay an order that was told `refunded`.
