# 1532. A payroll calls a row paid if a name in another letter case was paid

- State: fixed
- Class: B
- Takes: a receiver whose letter case is edited between runs
- Found by: a tester
- Tests: `TestARowIsNotCalledPaidForANameInAnotherCase`

**Cause.** A row's key has its receiver in lower case, and only the amount was compared with the earlier payment.

**The fix.** The receiver is compared too, and a difference stops the run.
