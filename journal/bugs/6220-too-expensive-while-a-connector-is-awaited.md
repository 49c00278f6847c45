# 6220. An order is refused as `too_expensive` while a cheaper connector's prices are awaited

- State: open
- Class: B
- Takes: a wallet or a connector that has just started
- Found by: a review (K22)
- Tests: `TestAnOrderIsNotTooExpensiveWhileACheaperConnectorIsAwaited`

**How it showed.** This is what [bug 983](983-no-route-while-prices-are-awaited.md) left. A wallet knows one dear route, and has yet to hear from a cheap connector. It refuses the order for good, though it would be paid a moment later.

**Cause.** `Market.Price` waits for awaited prices only if it knows no route at all. The fix of bug 2576 asks connectors whose prices are hearsay, but not those that have none yet.

**The fix that we would try.** Say `unavailable` in place of `too_expensive` while any connector is awaited. One silent connector would then hold up every true refusal for up to 30 s after a start.
