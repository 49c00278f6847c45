# 2161. A quote is given for up to twice what a connector's ceiling has room for

- State: fixed
- Class: B
- Takes: an account with a `ceiling`, and a payment that nearly fits
- Found by: its author, while fixing [bug 1804](1804-quote-beyond-largest.md)
- Tests: `TestTheLargestFirmQuoteIsPaid`

**How it showed.** With room for 300 under a connector's ceiling, a quote for 510 was firm, and its payment failed. So was one for 512 out of 300 that were free.

**Cause.** A connector rounds both to a power of two, so that wallets do not learn its position, and a quote gave it the benefit of the doubt.

**The fix.** A quote is firm only if it fits however the figures were rounded, and within the wallet's share of the money. One that may fit is still given, without `firm_until`, and `firm_ms` gets `not_firm`. A quote still sets no money aside.

**Not chosen.** Telling the room exactly, which gives the position away.

**Cost.** Quotes for the upper half of a connector's room may not be firm, though they would be paid.
