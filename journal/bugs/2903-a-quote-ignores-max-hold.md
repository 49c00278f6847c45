# 2903. A quote is given for a deadline that its connector always refuses

- State: open
- Class: B
- Takes: an order whose deadline or expiry is beyond a connector's `max_hold`
- Found by: an independent trial
- Tests: `TestNoQuoteIsGivenForADeadlineBeyondItsConnectorsLimit`

**How it shows.** With `max_hold = '1m'`, a quote for a deadline five minutes off names that connector. Its order is refused as `too_much_time`, though a rival would carry it. The sender's next quote names the rival.

**Cause.** Wallets are not told a connector's `max_hold`.

**A fix to try.** Tell them, as with `largest`.
