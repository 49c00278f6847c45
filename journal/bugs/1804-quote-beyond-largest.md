# 1804. A quote is given, and called firm, for more than its connector's `largest`

- State: open
- Class: E
- Takes: a pair with `largest`, or an account with a `ceiling`
- Found by: an independent trial
- Tests: none

**How it showed.** With `largest = 500_000`, a quote for 600,000 was firm. Its payment was refused at once as `no_liquidity`, with nothing locked.

**A way to fix it.** A listing's pair could carry its largest payment.
