# 1531. A payroll says nothing of a paid row that has left the file

- State: fixed
- Class: B
- Takes: a receiver that is corrected after a run
- Found by: a tester
- Tests: `TestAPayrollsResultsHideNoPayment`

**Cause.** [A row's key is its receiver](../payroll.md), and keys cannot be listed. A corrected receiver was paid, and the new results replaced those that showed the payment to the wrong one.

**The fix.** Before it replaces results, a run asks the wallet about each receiver that they have and the file lacks. Those that were paid, or may be, are named by the command and stay in the results, as line 0.
A run on a machine that lacks the earlier results cannot name them, but it replaces none either.

A second row for one receiver is still refused, with its line. That is a stated limit: adding rows up would also add up one that was pasted twice.

**Cost.** One look-up for each such receiver, or five after a restore.
