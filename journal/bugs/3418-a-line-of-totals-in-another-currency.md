# 3418. A payroll whose last line is "Total,500,USD" is paid in KES

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollIsNotPaidAgainstItsLineOfTotals`, `TestNoStrayWordInAPayrollIsPassedOver`

**How it showed.** The rows above that line were paid in their receivers' asset, and the command exited with 0. A test that puts random words in 17 places of a sheet found it.

**Cause.** Of a line of totals, only the amount was read.

**The fix.** That line is searched for a currency as any row is. [A payroll that is not understood in full](../payroll-understood.md) is paid only once its total is confirmed, and every cell of that line counts, even under a heading of names.
