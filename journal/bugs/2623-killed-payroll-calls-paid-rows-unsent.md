# 2623. A killed payroll's results call the rows that it paid `unsent`

- State: fixed
- Class: B
- Takes: a kill of the command
- Found by: a review
- Tests: `TestAPayrollsResultsHideNoPayment`

**Cause.** The results are written before the first order, to show that they can be, and again at the end. The first version said `unsent`, so a reader could pay those rows again by hand.

**The fix.** The first version calls each row that is about to be sent `unknown`.

**Cost.** None.
