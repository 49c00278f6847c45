# 2161. A quote is given for up to twice what a connector's ceiling has room for

- State: open
- Class: B
- Takes: an account with a `ceiling`, and a payment that nearly fits
- Found by: its author, while fixing [bug 1804](1804-quote-beyond-largest.md)
- Tests: none

**How it would show.** The quote may be firm, and its payment fails as `no_liquidity`. The room does not count payments that are still under way, either.

**Cause.** A connector rounds that room to a power of two, as it does its free money, so that wallets do not learn its position. A quote sets nothing aside.
