# 3428. Any customer can make `RelayPaymentsFailing` page its provider

- State: fixed
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNoCustomersOrderPagesTheProvider`

**How it showed.** The alert counted `unknown_ledger`, which a mistyped address causes.

**Cause.** It listed the codes to leave out, so every other code paged, and so did each new one.

**The fix.** It lists the codes that mean a fault. Those that either a closed corridor or an odd order can cause, such as `no_route`, open a ticket as `RelayPaymentsFindNoWay`.
