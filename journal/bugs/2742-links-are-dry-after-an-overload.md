# 2742. After a minute of overload, about one payment in a hundred is still slow or refused 20 s later

- State: open
- Class: E
- Family: overload
- Takes: twice the demand that a network can carry, for a minute
- Found by: a benchmark
- Tests: `TestANetworkRecoversFromAMinuteOfOverload`

**How it shows.** `overload` wants 99% of each second's payments paid within a second, from 10 s after the demand has fallen. [Five of nine runs](../notaries-behind.md#a-minute-of-overload) missed that, with 98.2 to 98.7% in the worst second. None had a breach.

**Cause.** It seems to be money, and not a backlog. In the two runs that we read, 47 of the 48 orders that failed in the last 15 s were told `over_limit` or `no_liquidity`. Two builds missed the same number of payments in the same second.
Wallets refuse unequal shares of their demand, so some links run dry. We did not trace the payments that were only slow.

**What was tried.** Nothing yet. The mark has been left as it was first written.

**With credits.** Its test has not been run again. After a surge of five times the top rate for 20 s, `meridian` was prompt again within 2 s, twice.

**At the last check.** It is not shown to be closed: its test has no new result, and nothing was changed for it.
