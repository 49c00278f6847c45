# 653. A connector does not notice a second restore within 17 seconds of the first

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAClaimThatARestoreHasLostIsMadeAgain`, `TestALedgerThatKeepsNamingErasIsAuditedOnlyNowAndThen`, `TestANewOrderAsksNothingMoreAfterManyRestores`

**How it showed.** A lone replica's backup was restored twice, 3 or 8 s apart. The connector did not claim again, lost 50,000 and logged nothing, in 2 runs of 2 on real processes.

**Cause.** A restore moves the cursor up to the time in microseconds, and the client looked for a skip of over 2²⁴. The second skip is only the time since the first.
Besides, a setback within 10 s of the last was put off until the stream's next message after that, and a quiet stream has none.

**The fix.** A restore ends every link. So a change of leader counts as a setback if the cursor is beyond the time at which the last leader was asked for the stream, or within ten minutes of it (`ledgerclient/setback.go`). That also covers the slow skip of [bug 560](560-restore-after-time-set-back.md).
Ten setbacks are taken at once, and then one every 30 s. One that is put off is taken by a timer.

**What it costs.** After a skip, each failover in the next ten minutes and the first one after them has that ledger's escrows read again. So does every failover of a ledger whose cursor a wrong clock has taken beyond the time.
It assumes that the connector's clock is less than ten minutes ahead of the ledger's.

**The tests.** Both fail without the fix. On real processes we restored twice, 3 and 8 s apart with one replica and 3 s apart with three, and the connector claimed again (one run each).

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
