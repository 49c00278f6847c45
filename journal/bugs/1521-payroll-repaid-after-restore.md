# 1521. After a restore, a payroll pays again a row that was paid at its second try

- State: fixed
- Class: A
- Takes: a row that failed and was retried in a restore's lost window, and a rerun
- Found by: a tester
- Tests: `TestARowThatWasPaidAtItsSecondTryIsNotPaidAgainAfterARestore`

**Cause.** A run looked up a row's tries in order, and stopped at the first that was missing. A restore forgets the try that failed and brings back the one that paid, so the row seemed unsent.

**The fix.** A row has at most five tries. If the wallet says that its ledger has ever been restored, all five are looked up.
