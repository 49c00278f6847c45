# 6380. After a restore, a universal escrow stays locked past its expiry until the operator acts

- State: open
- Class: E
- Family: restores
- Takes: a restore from a backup that was taken while the offer was open
- Found by: a review (K38)
- Tests: `TestADeclinedUniversalEscrowThatARestoreHoldsAgainIsRefundedByItsExpiry`

**How it shows.** In the test an offer is declined after the backup, and the sender's ledger is restored. Every other node is up and has its disk. Ten minutes later the sender's 102 are still locked, and the escrow is listed as `in_doubt`, which [only the operator ends](../../docs/guides/reconciling.md#end-what-is-in-doubt).

**Cause.** A payment that was paid leaves a signature, and one that was not leaves no proof. The ledger cannot tell a lost refund from a lost execution whose signature has yet to come, so it refunds nothing unasked.

**What to try.** Refund it unasked when a later ledger that has lost nothing shows that the last hop was refunded, or the receiver's wallet signs that it declined. Only a payment with no such witness would then wait.
