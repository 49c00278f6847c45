# 1803. A connector's takeover breaks its firm quotes, and ends orders as `no_route` until it is fed

- State: fixed
- Class: E
- Takes: a connector's restart or takeover
- Found by: an independent trial
- Tests: `TestATakeoverKeepsFedPricesAndFirmQuotes`

**How it showed.** In two runs with five takeovers of a connector, 2 orders with firm quotes were refunded as `price_too_low`, and 22 orders were refused as `no_route`. The feed called both nodes 20 times a second. No money was lost.

**Cause.** Fed prices and replaced ones are only in the active node's memory. Its partner's first listing lacks the pair, and a wallet does not wait for a route that nobody lists.

**The fix.** The waiting node takes the feed too, and each core of a process inherits both kinds of price from the one before. A node that restarts still begins with no fed price, on purpose, and with no firm one.
