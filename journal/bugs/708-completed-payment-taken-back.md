# 708. A connector logs no loss when a restore takes back a payment that it has just completed

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the connector
- Tests: `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`

**How it showed.** A payment was completed, and the incoming ledger was restored from before it. The connector was out 50,000, logged nothing, and still counted it as received, in either mode (one run each on real processes).
If the backup had the escrow as held and it had expired since, the loss was logged but the earnings stayed. That was left over from bug 655.

**Cause.** A connector forgot a payment once its incoming escrow had executed.

**The fix.** It remembers the latest 2,048 to 4,096 payments that each ledger has paid it. At a setback those are owed again, and [the ledger is asked](658-false-write-offs.md) about each (`connector/restored.go`).
One that is gone or refunded is taken off what was received, and is a loss [if the outgoing ledger still has it](706-both-ledgers-restored.md).

**What it costs.** Up to about a megabyte for each incoming ledger, and up to 4,096 more reads of it at each setback. No format changes.

**The tests.** Both fail without the fix. The three cases that first showed it were rerun once each: one loss was logged, and the margin was the true one.

**What is left.** Older payments were [bug 709](709-older-payments-taken-back.md).

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
