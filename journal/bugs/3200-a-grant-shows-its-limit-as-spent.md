# 3200. After a restore, a grant shows its whole limit as spent, though it has paid less

- State: fixed
- Class: B
- Takes: a restore, at a wallet with a pool
- Found by: a review
- Tests: `TestAGrantShowsNoSpentAmountThatARestoreHasMadeUnknown`

**How it shows.** This is what remains of [2934](2934-a-grant-shows-more-than-its-limit.md). A grant of 2,500 has made one payment of 1,000, and shows 2,500 as spent. A unit test shows this. It was not tried on real processes.

**Promise broken.** A grant's spent amounts are what its payments have used. The guide says that such a grant counts as used up, but an application cannot tell that figure from money that was paid.

**Cause.** A bank's core cannot list the payments that a restore has lost, so the wallet does not know the true amount. `exhaust` raises the count to the limit so that payments are refused, and `Paid` shows the same count.

**The fix.** For the period of the restore, the read is refused as `spent_unknown`, and a new payment's answer leaves the grant's totals out. That holds for a grant with no limit too, whose count was too low.
Nothing new is stored. The wallet tells such a period from the grant's date and the restore's, so the grants that the last release used up are covered too.

To show only the known payments would be too low if one was lost.
