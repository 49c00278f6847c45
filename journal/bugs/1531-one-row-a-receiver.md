# 1531. A payroll takes only one row for each receiver, and says nothing of a paid row that has left the file

- State: open
- Class: B
- Takes: wages and expenses in one file, or a receiver that is corrected after a run
- Found by: a tester
- Tests: none

**Cause.** [A row's key is its receiver](../payroll.md), and keys cannot be listed. A second row is refused with its line. A corrected receiver is paid, and the new results no longer show the payment to the wrong one.

**A way to fix it.** Add up a receiver's rows into one payment, and carry over the paid lines of the results that are replaced.
