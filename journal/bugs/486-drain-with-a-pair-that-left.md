# 486. A connector never drains while its file has a pair with a ledger that has left

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestADrainingConnectorIsReadyWithoutALedgerThatHasLeft`

**How it showed.** A ledger was stopped and removed from the directory. `relay admin drained` gave up with nothing under way, in 12 runs of 12, until the pairs were deleted from the connector's file.

**Cause.** The command also waits for the connector to be ready, and that needed every ledger of its pairs. The fix of [bug 383](383-former-ledger-blocks-draining.md) had changed only the count.

**The fix.** A draining connector is ready without a ledger that has left. One that is still trading is not, since it cannot serve that pair.

**What it costs.** Nothing beyond what bug 383's fix does.

**The tests.** The test failed without the fix, and passes with it. On real processes the connector drained in four runs of four: with either ledger gone, and with and without a restart.
