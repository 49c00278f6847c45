# 2409. After a restore, a repeat of an order that was told `refunded` is told `refused`

- State: open
- Class: B
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestAnOrderThatWasRefundedIsStillRefundedAfterARestore`

**How it shows.** This is item K9 of a review. A universal order is declined and told `refunded`, and a restore loses it. A repeat after its deadline is told `refused`. Nobody is charged either time. An atomic one kept its answer in our test, since its wallet had only just started.

**Cause.** The lost window keeps no trace of an order that ended unpaid.

**What was tried.** No fix was built. The wallet could say `refunded`, which is never false, for any order that may predate the era. But an order that was `refused` in the window leaves the same state, and its answer would then change instead. Only an error in place of a final answer would keep both.
