# 2775. After a restore, a `refunded` order whose key is dated ahead is told `refused`

- State: fixed
- Class: B
- Takes: a client's clock that is fast, and a restore within its lead
- Found by: an independent trial
- Tests: `TestARefundedOrderWhoseKeyIsAheadIsStillRefundedAfterARestore`

**How it showed.** A declined order had a key that was 20 s ahead. A restore lost it, and a repeat after its deadline was told `refused`.

**Cause.** The fix of [bug 2409](2409-refunded-turns-into-refused.md) took a key that is dated after the restore for proof that its order is new.

**The fix.** Such a key shows nothing, so the order goes by its deadline, as one whose key has no time does.

**Cost.** A new order that ends past its own deadline, if that is within an hour of a restore, is told `refunded` though nothing was locked. Orders that no deadline dates are [bug 2763](2763-an-unpaid-order-is-forgotten.md).
