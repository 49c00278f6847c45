# 1804. A quote is given, and called firm, for more than its connector's `largest`

- State: fixed
- Class: E
- Takes: a pair with `largest`, or an account with a `ceiling`
- Found by: an independent trial
- Tests: `TestAQuoteKeepsToItsConnectorsLimits`, `TestAFirmPriceStandsForItsOwnLargestPayment`

**How it showed.** With `largest = 500_000`, a quote for 600,000 was firm. Its payment was refused at once as `no_liquidity`, with nothing locked.

**The fix.** A connector sends its pairs' limits before each listing, and quotes and routes keep to them. A firm price stands for the `largest` that it was fed with, but a lower limit in the file binds at once.
It also says how near an account is to its ceiling, though [only roughly](2161-a-quote-just-beyond-a-ceiling.md).
