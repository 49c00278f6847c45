# 7991. A universal order's final answer can change after a restore, if its wallet's disk is lost too

- State: open
- Class: B
- Takes: a universal payment whose hops ended differently, a restore of the sender's ledger, and a lost disk or a takeover at its wallet
- Found by: a review (G49, K37)
- Tests: `TestARefundedOrderIsNotChargedThoughItsWalletsDiskIsLostWithItsLedger`, `TestAPaidOrderIsNotRefundedThoughItsWalletsDiskIsLostWithItsLedger`

**How it shows.** This is what [5491](5491-a-refunded-order-is-charged-after-a-restore.md) and [7160](7160-paid-past-an-expired-hop-turns-refunded.md) have left. Promise 7 says that a final answer never changes, even if the wallet loses its disk.

- A sender that was told `refunded`, though its receiver was paid, is charged and told `paid`. That takes no waiver.
- A sender that was told `paid` is told `refunded`. That also takes a waived connector, and a receiver's wallet that [does not bring the payment back](7996-a-receivers-wallet-hides-a-payment.md).

Both tests empty the wallet's disk. The takeover has no test.

**Cause.** Only the lost ledger and the active node's own files have the answer. `refunds-told` is also synced just after the answer, and not before it, so a power cut can lose the last ones.

**What to try.** Sync the file before the answer, and have a standby write its own. Where every copy is lost, a first hop that would be put back after its expiry could be a break for the operator, so that nobody is charged unasked. None of these has been built.
