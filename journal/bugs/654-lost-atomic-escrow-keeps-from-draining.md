# 654. A connector can never drain once a restore has lost an atomic escrow that it paid out for

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`

**How it showed.** An atomic payment was paid out while the incoming ledger was down, and that was restored from before the escrow. `relay admin drained` gave up. The status counted the money as received, and no loss was logged. It showed in 3 runs of 3 on real processes.

**Cause.** Only a change to the escrow would end the wait for it, and a lost escrow has none.

**The fix.** What we are owed is unshown too, by [the rule of bug 650](650-standby-remembers-a-lost-escrow.md). Once the ledger has shown all that it holds, the rest is written off, if [the ledger says that it is gone](658-false-write-offs.md). If it was paid out, then or later, the loss is logged and counted, and is taken off what was received.

**What it costs.** Some 80 bytes for each atomic escrow that is awaited.

**The tests.** The test fails without the fix. The case that first showed it was rerun once: the connector logged one loss, and drained.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
