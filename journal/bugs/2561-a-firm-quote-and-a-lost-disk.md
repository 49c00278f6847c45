# 2561. A firm quote fails if its connector loses its disk, and comes back with another price

- State: fixed
- Class: B
- Takes: a lost disk and a change of price, within the firm time
- Found by: a review
- Tests: `TestAFirmPriceOutlastsALostDisk`, `TestAFirmQuoteIsHonouredAfterItsConnectorLosesItsDisk`

**How it showed.** The payment was refused, and cost nothing. The same happened if the connector was killed between listing a fed price and saving it, or if a standby took over that was never given the price.

**Cause.** Only the node that listed a price remembered it. This is what remained of [bug 2417](2417-a-restart-breaks-a-firm-quote.md).

**The fix.** With each listing a connector sends a `Pledge`: its firm prices, each sealed with the time at which it ends. It renews that as it does `firm.json`. A firm quote's ID carries its route's sealed prices, and its order sends them back first.
So neither the connector nor the wallet need remember anything. If the pair is no longer listed, the order waits a moment for the connector to list it again.
A wallet can hold a later run to a price for up to half its firm time longer than was due, as `firm.json` does. A run ignores its own pledges.

**What failed.** Our first fix had each wallet keep the latest pledge, and return it on every new link. It passed its tests, but a wallet that had restarted too had nothing to return.
To show the connector its own signed listing would not do either. That does not say when it was replaced, so a wallet could bring back last month's rate.

**Cost.** A message to each watching wallet with each listing, and four times in each firm time, or once a minute if that is sooner. A message to each connector of a firmly quoted order. A longer ID, which caused bugs [2811](2811-a-long-route-is-never-firm.md) and [2812](2812-a-partner-cannot-read-a-firm-quote.md).
A connector whose prices are firm for 3 s or less pays nothing.
