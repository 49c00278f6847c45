# 5311. For ten minutes after a start, a connector says that its money lasts too long

- State: open
- Class: B
- Takes: a start or a takeover, and an account that is draining
- Found by: an independent trial (G31)
- Tests: `TestAnAccountsHoursAreRightSoonAfterAStart`

**How it showed.** After 20 s at a rate that empties the account in an hour, the desk said that the money would last about 30 hours, and that this was not low.

**Cause.** `hourlyDrains` in `connector/treasury.go` spreads what has been paid over at least ten minutes. That keeps the first payment after a start from raising an alarm, but the guide says that the rate is that of the time since the node became active.

**The fix that we would try.** Read the last hour's trades from the ledgers at a start, as the reports do. Merely dropping the ten minutes would bring a false alarm at most starts, so we did not.
