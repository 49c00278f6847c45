# 1525. A payment that a restore loses for good stays posted in the bank's core, and nothing says so

- State: fixed
- Class: B
- Takes: a restore that loses a movement of the pool
- Found by: a tester
- Tests: `TestAPaymentThatARestoreLosesForGoodIsReportedWhileOthersGoOn`

**Cause.** Nothing compared the two books.

**The fix.** The core gives its total with a look-up of `pool`. Every 5 s the wallet compares that with the pool as of the cursor that it has posted, and reports a difference in its status, its log and an alert. That also shows a core that has lost commits.
It does not name the payments, and losses that cancel out show nothing. Naming them would need every core to index its commits by cursor.
