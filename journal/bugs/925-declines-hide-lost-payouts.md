# 925. A receiver that declines thousands of payments makes a connector forget the payouts that it has made

- State: fixed
- Class: B
- Takes: a hostile customer, and an operator's act
- Found by: a tester of the fixes
- Tests: `TestLedgersReconcileUnderLoad`, `TestAStrangersLedgerCannotFillOurMemory`

**How it showed.** A connector made three payouts of 1,000. A receiver then declined some 4,390 universal payments of 1, which took 21 s and cost nothing, and the ledger was restored from before them all.
On real processes the connector logged none of the three as lost, and its earnings still had them as paid. Without the declines it logged all three. The logging of [bug 838](838-refunded-payout-paid-after-a-restore.md) brought this, and no release had it.

**Promise broken.** P49, and the guide's word that a connector knows its latest 2,048 payouts on each ledger.

**Cause.** Declined and unanswered payouts shared a list with those that were made, and a full list dropped its older half.

**The fix.** A full list still drops its older half, but spares what is needed to keep the latest 2,048 that were booked (`forgetOlder` in `connector/payouts.go`). A first version brought bug 926.

**What it costs.** Up to 2,048 more payouts are remembered for each ledger. No format changes.

**The test** fails without the fix. On real processes the same case now logs all three, and the earnings are right.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
