# 911. Payouts that were never made push real ones out of a connector's memory, so it logs fewer lost ones than its guide says

- State: open
- Class: E
- Takes: an operator's act, after a cut under load
- Found by: a tester of the fix of bug 886
- Tests: `TestUnansweredPayoutsLeaveRoomForThoseThatWereMade`

**How it shows.** A connector makes 2,000 payouts, their ledger is backed up, and it makes 1,950 more. Its messages to that ledger are then lost while 400 more orders are taken, none of which is paid. The ledger is restored.
It logs 1,903 of the 1,950 lost payouts, and warns that there may be earlier ones. The other 47 still count as paid in its earnings.
On real processes it logged all 1,950 without those orders, and with them before the fix of [bug 886](886-unanswered-payout-not-logged.md). The last release logs none.

**Promise broken.** The connector's guide says that it knows its latest 2,048 to 4,096 payouts on each ledger.

**Cause.** `rememberUnanswered` adds to the same list as the payouts that were made, and a full list drops its older half. `redoLost` does this just before `doubtPayouts` reads the list.

**Why it is open.** No fix has been tried. Unanswered payouts could have a list of their own. The fix of bug 886 is kept, since that bug hid a loss after any short cut and gave no warning, where this one needs a list that is nearly full, and warns.
