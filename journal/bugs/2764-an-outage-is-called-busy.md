# 2764. An order whose deadline passes in an outage is told that the wallet is `busy`

- State: fixed
- Class: B
- Takes: an outage of the sender's ledger that outlasts an order's deadline
- Found by: an independent trial
- Tests: `TestAnOrderWhoseDeadlinePassesInAnOutageIsNotCalledBusy`

**How it showed.** A quiet wallet said that too many payments were under way.

**Cause.** It took every order that had waited until its deadline for one that overload had held up.

**The fix.** If the deadline has passed and the wallet is under no pressure, the order ends as `expired`.

**Cost.** None.
