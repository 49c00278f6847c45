# 1222. After a restore, a repeat of an order that was refunded in the lost window is told `refused`

- State: fixed
- Class: E
- Takes: a restore of the sender's ledger, and a repeat of an order that had ended unpaid in the lost window
- Found by: the independent check
- Tests: none

**How it showed.** `lab/check/setbacks.py --seed 1 --seconds 1 --rate 30 --only restore:B restore:B+C`. An order from C to E was declined, and its sender was told `refunded`. C was then restored from before it.
A repeat of the order was told `refused`, for `too_little_time`, though E still shows its refunded hop. Nobody was charged either time. Had the order had time left, the repeat would have been a new payment.

That follows from the loss that the operator declared, since reconciling puts back only hops that stand. But [the guide's table](../../docs/guides/reconciling.md) has no row for a payment that had ended unpaid, and promise 7 names no exception.

**The fix** is to the documents. Both now say that such an order is forgotten, like one with no hop left. The check already lets the last of the two words count.
