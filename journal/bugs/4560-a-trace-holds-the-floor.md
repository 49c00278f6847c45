# 4560. A ledger with a short horizon stops archiving for ten minutes at a time

- State: fixed
- Class: E
- Takes: a horizon of minutes, and a connector
- Found by: a benchmark
- Tests: `TestATraceDoesNotHoldUpItsLedgersArchive`

**How it showed.** In `years`, all 40 ledgers stopped archiving a minute after the clock had passed 12:10, and their history at hand grew threefold in two minutes. No log had an error.

**Cause.** A connector's trace of a price is a `Void`, whose deadline was the end of its period of ten minutes. A ledger's floor waits until the latest deadline is a horizon old. Before the first such period, a new ledger refuses the traces as too old, so short runs seldom met it. A horizon of a day only became ten minutes longer.

**The fix.** The deadline is the period's beginning. A reconciling connector looks for a trace by that time, where it used its payment's deadline, and so also finds one that has left for the archive before that payment.
