# 2720. A universal payment within one ledger that was told `paid` is refunded after a restore

- State: open
- Class: A
- Takes: a backup that is taken while the offer is open, a restore from it, and a restart or takeover of the wallet
- Found by: CI
- Tests: `TestAPaidPaymentWithinOneLedgerIsNotRefundedAfterARestoreAndARestart`

**How it shows.** [The test of a provider's life](../a-providers-life.md) met it in two of its first six seeds. The backup has the escrow, and the lost window has the acceptance, the receipt and both webhooks.
After the restore the payment is `pending` again, and then `refunded` as `withdrawn`, with webhooks that say so. If its receiver is pooled, the core keeps the credit, and the sender has its money back too.

**Cause.** It is the other half of [2685](2685-a-local-offer-lapses-after-a-restart-too.md). The wallet cannot tell whether the offer was accepted or declined in the lost window, and refunds it. Its only hop and both its wallets are in the one place, so no other party has the signature.

**Why it is open.** With both ends on the ledger and a wallet that has restarted, no node has any trace of the acceptance. With a pooled end the core has one, and the wallet could ask it before it withdraws. That was not built.
