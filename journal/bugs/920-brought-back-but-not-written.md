# 920. A restarted connector logs no loss of a payment that a later backup had brought back

- State: fixed
- Class: B
- Takes: an operator's act, three times, and a restart
- Found by: a tester of the fix of bug 906
- Tests: `TestABackupOfAnAbandonedEraIsRefused`, `TestAConnectorsEarningsStartAgainInANewEra`, `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`

**How it shows.** The incoming ledger is restored from before six payments, and then from after them. The connector logs six losses, and then that they are none. It is restarted, and the ledger is restored from before them again.
On real processes its accounts were 60 down and it logged no loss, in each mode. Without the first two restores it logs six, and so it does without the restart.
The last release logs none either, though it never withdrew the first six.

**Promise broken.** P49.

**Cause.** The first restore strikes the payment from its page of takings. `askAfterLost` in `connector/unpaid.go` receives it again, but its debt is still marked as `written`, so no page has it.

**The fix** (`takenBack` in `connector/takings.go`). The mark is cleared when a page strikes the payment. Clearing it in `askAfterLost` instead could put it on two pages, since the first may not have been checked yet.

**What it costs.** The payment is written once more. No format changes.

**Its limits,** by reading. It covers the losses that [bug 906](906-loss-outlives-a-later-backup.md) withdraws. A crash after the new page is saved, and before the old one is rewritten, leaves the payment on both.

**The tests** fail without the fix. On real processes the last restore of each of these runs logged six losses. A0 is a restore from before six payments, A1 one from after, K a restart of the connector, and R repeats the orders.

- Atomic: A0, A1, K, A0. A further K, A0 logged none again.
- Universal: A0, A1, A0, A1, K, A0.
- Universal: A0, R, A1, K, A0.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
