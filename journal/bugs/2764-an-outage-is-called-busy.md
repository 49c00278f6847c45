# 2764. An order whose deadline passes in an outage is told that the wallet is `busy`

- State: fixed
- Class: B
- Takes: an outage of the sender's ledger that outlasts an order's deadline
- Found by: an independent trial
- Tests: `TestAnOrderWhoseDeadlinePassesInAnOutageIsNotCalledBusy`

**How it showed.** A quiet wallet said that too many payments were under way.

**Cause.** Orders that wait for the ledger fill the admission window, and those behind them were turned away as in overload.

**The fix.** While the wallet has no link to its ledger, such an order ends as `ledger_slow`, which names that ledger. The first try went by the wallet's pressure and the deadline, and changed nothing.

**Cost.** None.
