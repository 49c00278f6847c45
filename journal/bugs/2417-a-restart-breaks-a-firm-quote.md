# 2417. A firm quote is broken by its connector's restart, or by the end of its pair's price

- State: fixed
- Class: B
- Takes: ordinary fault; plain use in a large network
- Found by: a review
- Tests: `TestAFirmQuoteIsHonouredAfterItsConnectorRestarts`, `TestAFirmPriceOutlastsARestartButNotALongOutage`

**How it showed.** This is item K17. A firm quote failed if its connector restarted with a higher price, or on a fed pair. A takeover already kept it. By reading, it also failed when a fed price ended, or the pair was closed.

**Cause.** Replaced prices were only in memory, and counted only while the pair was offered.

**The fix.** Prices that are firm for over 3 s are saved in `firm.json`. That is renewed often (bug 2572), so that a start after a long outage honours no old price.
A pair that is no longer offered stays in the listing until its firm time has passed, with a largest payment of zero. So wallets can use it for a quote that they have, and give no new one.

**Not chosen.** Offering the saved fed prices again. New quotes would then rest on a feed that may be dead.

**What remains** is [bug 2561](2561-a-firm-quote-and-a-lost-disk.md), and [bug 2576](2576-too-expensive-on-old-prices.md).

**Cost.** A synced write for each change of such a price, for which nothing waits. `closed` takes the firm time to stop a pair, where `largest = 1` or `draining` stops it at once.
