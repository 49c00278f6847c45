# 2364. Money is locked before screening

- State: fixed
- Class: E
- Takes: the receiver's listing is not yet known
- Found by: an independent trial
- Tests: `TestAnOrderThatWaitedIsScreenedBeforeItLocks`

**How it showed.** This is finding F64. A wallet started on an empty disk while the receiver's was down. Its order then locked money before the receiver's provider had screened it, and was refunded in place of refused.

**Cause.** Whether to ask was decided once, as the order was taken, and no listing was taken for one that does not screen.

**The fix.** It is decided again when the order has a route, and just before it locks. An order that has not been screened then goes back to that check.

**Cost.** None for an order that was screened, or need not be.
