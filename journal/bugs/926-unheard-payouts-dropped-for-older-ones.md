# 926. A connector forgets some of its latest payouts if over 1,024 were unanswered, and gives no warning

- State: fixed
- Class: B
- Takes: an operator's act, after a cut under load
- Found by: a tester of the fix of bug 925
- Tests: `TestLedgersReconcileUnderLoad`, `TestAStrangersLedgerCannotFillOurMemory`

This came with the first fix of [bug 925](925-declines-hide-lost-payouts.md).

**How it showed.** A connector makes 3,000 payouts, and their ledger is backed up. That ledger's replies are then lost while 1,150 more are paid, and it is restored.
On real processes the connector logged 1,079 of the 1,150 as lost, with no warning of earlier ones. With 2,800 and 1,500 it logged 1,229.
It logged all 1,150 before that fix, and also after only 2,500 earlier payouts, which do not fill its list.

**Promise broken.** P49, and the guide's word that a connector knows its latest 2,048 payouts on each ledger.

**Cause.** `forgetOlder` kept 1,024 unbooked payouts, even if more of them were among the latest 2,048. `doubtPayouts` marked as the oldest only the first and the first booked one, so no warning came.

**The fix.** The latest 2,048 of any kind are kept again, and older booked ones are spared beside them. No release had this bug.

**The test** fails without the fix. On real processes all 1,150 are now logged, and the cases of bugs 911 and 925 still pass. The test of bug 911 now counts the spared payouts too.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
