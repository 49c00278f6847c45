# 5310. A connector's treasury shows more money than an account has

- State: fixed
- Class: B
- Takes: plain use, while a payment is about to be locked
- Found by: an independent trial (G31)
- Tests: `TestMoneyThatIsSetAsideCountsOnce`

**How it showed.** An account that began with 1,000,000, and only ever paid out, was shown by `relay desk treasury` with more than that.

**Cause.** `Connector.Positions` added what payments hold, which includes what is set aside for them, to a balance that still has that too.

**The fix.** It takes off what is set aside, as the check of an account's ceiling does.

**Cost.** None.

**Why it was missed.** The tests read positions with no payment under way, and the audit reads ledgers alone.
