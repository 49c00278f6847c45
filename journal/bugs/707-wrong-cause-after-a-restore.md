# 707. A loss that a restore brings is put down to a slow claim

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the connector
- Tests: `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`

**How it showed.** An escrow was claimed in time, and a restore held it again after its expiry. The log said that the news and the claim had taken 22 s. It showed in one run on real processes.

**Cause.** The causes of a missed claim did not include a setback.

**The fix.** If the incoming ledger was read again after the outgoing escrow executed, the log says that it was out of reach or lost the claim, and when it was read again.

**What it costs.** Nothing.

**The tests.** The test fails without the fix. The case that first showed it was rerun once, and the log named a restore.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
