# 676. After a restore, a restarted connector is blamed for a reused key with the same deadline and amount

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARestartedConnectorShowsASlotSpentThoughOnlyTheDetailsDiffer`

**How it showed.** The sender's ledger is restored and the connector restarts. A lost order's key is used again, with the same deadline and amount and another receiver. It ends as `stalled` by the connector, in 2 runs of 2 on real processes.

**Cause.** The fix of [bug 510](510-repeat-after-restore-blames-connector.md) told an earlier run's escrow from the new payment's only by its deadline and amount.

**The fix.** It compares the payments' IDs.

**What it costs.** A hash and 32 bytes for each outgoing escrow that a connector notes.

**The tests.** The test fails without the fix. The tester's case was rerun once, and ended as `key_reused` with nobody avoided.
