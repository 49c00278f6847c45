# 2561. A firm quote fails if its connector loses its disk, and comes back with another price

- State: open
- Class: B
- Takes: a lost disk and a change of price, within the firm time
- Found by: a review
- Tests: `TestAFirmPriceOutlastsALostDisk`

**How it shows.** The payment is refused, and costs nothing. The same happens if the connector is killed between listing a fed price and saving it, or if a standby takes over that was never given the price.

**Cause.** Only the node that listed a price remembers it. This is what remains of [bug 2417](2417-a-restart-breaks-a-firm-quote.md).

**A way to fix it,** not built. The wallet could show the connector its own signed listing. That does not say when it was replaced, so listings would have to expire and be renewed.
