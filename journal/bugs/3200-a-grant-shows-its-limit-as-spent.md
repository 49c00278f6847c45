# 3200. After a restore, a grant shows its whole limit as spent, though it has paid less

- State: open
- Class: B
- Takes: a restore, at a wallet with a pool
- Found by: a review
- Tests: `TestAGrantThatCountsAsUsedUpShowsNoMoreThanItPaid`

**How it shows.** This is what remains of [2934](2934-a-grant-shows-more-than-its-limit.md). A grant of 2,500 has made one payment of 1,000, and shows 2,500 as spent. A unit test shows this. It was not tried on real processes.

**Promise broken.** A grant's spent amounts are what its payments have used. The guide says that such a grant counts as used up, but an application cannot tell that figure from money that was paid.

**Cause.** A bank's core cannot list the payments that a restore has lost, so the wallet does not know the true amount. `exhaust` raises the count to the limit so that payments are refused, and `Paid` shows the same count.

**Why it is open.** No fix was tried, for lack of time. To show only the known payments would pass the test, but is too low if one was lost. The read should instead be refused for that period, and this test should then accept the refusal.
`TestAGrantThatCountsAsUsedUpShowsItsLimitAsSpent` expects the present figure, and must be replaced with the fix.
