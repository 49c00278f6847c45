# 1534. A pooled sender that has just enough for its payroll passes the check, and its last rows are refused

- State: fixed
- Class: E
- Takes: a pooled sender with less than 1% to spare
- Found by: a tester
- Tests: `TestAPooledSenderCanSpendAllThatItHasOnAPayroll`

**Cause.** The check adds up the quotes, and the core reserves each row's `max_cost`, which is 1% more. The rows fail as `insufficient_funds`, and can be retried with more money.

**The fix.** A row has no more margin than its share of what the sender has to spare.
