# 2903. A quote is given for a deadline that its connector always refuses

- State: fixed
- Class: B
- Takes: an order whose deadline or expiry is beyond a connector's `max_hold`
- Found by: an independent trial
- Tests: `TestNoQuoteIsGivenForADeadlineBeyondItsConnectorsLimit`, `TestAUniversalQuoteCountsItsExpiryAgainstTheLongestHold`

**How it showed.** With `max_hold = '1m'`, a quote for a deadline five minutes off names that connector. Its order is refused as `too_much_time`, though a rival would carry it. The sender's next quote names the rival.

**Cause.** Wallets are not told a connector's `max_hold`.

**The fix.** `Limits` carries it, and a quote takes the best route whose connectors all wait long enough. If there is none, the quote is refused as `too_much_time`. A universal hop's expiry depends on its place in the route, so the route is checked whole, and searched for again without a connector that fails.
A connector that does not say, as one of an earlier release, is quoted as before.

**Cost.** One new field. Every connector now sends `Limits` before each listing.
