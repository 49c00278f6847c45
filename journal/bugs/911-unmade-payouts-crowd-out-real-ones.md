# 911. Payouts that were never made push real ones out of a connector's memory, so it logs fewer lost ones than its guide says

- State: fixed
- Class: E
- Takes: an operator's act, after a cut under load
- Found by: a tester of the fix of bug 886
- Tests: `TestLedgersReconcileUnderLoad`, `TestAStrangersLedgerCannotFillOurMemory`

**How it showed.** A connector makes 2,000 payouts, their ledger is backed up, and it makes 1,950 more. Its messages to that ledger are then lost while 400 more orders are taken, none of which is paid. The ledger is restored.
It logs 1,903 of the 1,950 lost payouts, and warns that there may be earlier ones. The other 47 still count as paid in its earnings.
On real processes it logged all 1,950 without those orders, and with them before the fix of [bug 886](886-unanswered-payout-not-logged.md). The last release logs none.

**Promise broken.** The connector's guide says that it knows its latest 2,048 to 4,096 payouts on each ledger.

**Cause.** `rememberUnanswered` adds to the same list as the payouts that were made, and a full list dropped its older half. `redoLost` does this just before `doubtPayouts` reads the list.

**The fix** is that of [bug 925](925-declines-hide-lost-payouts.md). The test fails without it.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
