# 926. A connector forgets some of its latest payouts if over 1,024 were unanswered, and gives no warning

- State: open
- Class: B
- Takes: an operator's act, after a cut under load
- Found by: a tester of the fix of bug 925
- Tests: `TestTheLatestPayoutsAreRememberedThoughUnanswered`

This came with the fix of [bug 925](925-declines-hide-lost-payouts.md).

**How it shows.** A connector makes 3,000 payouts, and their ledger is backed up. That ledger's replies are then lost while 1,150 more are paid, and it is restored.
On real processes the connector logged 1,079 of the 1,150 as lost, with no warning of earlier ones. With 2,800 and 1,500 it logged 1,229.
It logged all 1,150 before that fix, and also after only 2,500 earlier payouts, which do not fill its list.

**Promise broken.** P49, and the guide's word that a connector knows its latest 2,048 payouts on each ledger. The guide now promises only 1,024 unanswered ones.

**Cause.** `forgetOlder` keeps 1,024 unbooked payouts, even if more of them are among the latest 2,048. `doubtPayouts` marks as the oldest only the first and the first booked one, so no warning comes.

**A way to fix it.** Not tried. Keep 2,048 unbooked payouts too, in a longer list, and mark the first unbooked one if any were dropped.
