# 6060. After a waiver or a dismissed doubt, an order that was told `refunded` can turn into `paid`

- State: fixed
- Class: B
- Takes: a restore, the operator's word, and a proof that comes later
- Found by: a review (K6)
- Tests: `TestAnOrderThatWasDismissedAndToldRefundedIsNotThenPaid`

**How it shows.** In the test a restore holds a paid universal escrow again, and only an absent connector has its signature. The operator waives that connector and its unknown keys, and dismisses the doubt, and the sender is told `refunded`.
The connector then returns, the operator settles its break, and the same key is told `paid`. A waiver with no dismissal has no marked test.

**Cause.** The refund is a guess, and is given as a final answer. A later proof still charges the sender, so that the connector is paid.

**The fix.** The answer is kept. Before the origin puts a universal payment back, it reads its key on the ledger. If the order has ended as refunded after that very attempt, it sends no proof, as in [5491](5491-a-refunded-order-is-charged-after-a-restore.md). The connector lists an `unpaid` break, which the suspense account pays. This needs nothing of the wallet's disk.

**Cost.** The operator that guessed bears the payment, where it could charge the sender before. Each universal payment that is put back costs one more read.

**What remains.** A sender that was told `paid` before the restore still hears `refunded` after a dismissal, as in [2991](2991-every-copy-of-a-signature-is-lost.md). A key that ended without that attempt, because the restore lost it and a repeat then failed, is not covered. That now takes [a receiver's wallet that hides the payment](7996-a-receivers-wallet-hides-a-payment.md).

**Why the checks missed it.** Promise 11 excepted it, so they allow it.
