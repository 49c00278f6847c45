# 2409. After a restore, a repeat of an order that was told `refunded` is told `refused`

- State: fixed
- Class: B
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestAnOrderThatWasRefundedIsStillRefundedAfterARestore`

**How it showed.** This is item K9 of a review. A universal order was declined and told `refunded`, and a restore lost it. A repeat after its deadline was told `refused`, which says that no hop was ever locked.

**Cause.** The lost window keeps no trace of an order that ended unpaid, and the wallet took the empty slot for proof.

**The fix.** An order is not called `refused` if its key is dated before the restore, or if its key has no time and its own deadline, which may be as old, has passed. It is `refunded`, which is true whatever was lost. A wallet that has restarted does the same.

An error in place of a final answer would change no answer at all. But an order that was told `pending` would then never end, and nor would its reservation in a bank's core.

**Cost.** Such an order that was `refused` in the window is now told `refunded`. That, and the orders that have no time, are [bug 2763](2763-an-unpaid-order-is-forgotten.md).
