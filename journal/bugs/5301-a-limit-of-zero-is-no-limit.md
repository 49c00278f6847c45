# 5301. A limit of zero is taken for no limit

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial (G30)
- Tests: `TestALimitOfZeroIsNotTakenForNone`

**How it showed.** A feed lowered `largest` from 1,000 to 0, and the pair then carried 300,000. A payout with `"max_cost": 0` was paid at its quote.

**Cause.** Zero stood for "left out".

**The fix.** The desk refuses a `largest`, `max_cost` or `min_amount` that is written as zero, as the wallet does. We turned down reading it as "nothing", since a caller may as well have meant "no limit".

**Cost.** A program that writes out zeros must leave them out. Go's `client.Price` and `client.Payout` still send nothing for a zero, so there it means that no limit was given.

**Why it was missed.** The simulator and `lab/check` have no desk, `lab/life` gives no zero, and the audit does not know the limits.
