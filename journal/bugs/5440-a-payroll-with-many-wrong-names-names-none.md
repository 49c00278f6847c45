# 5440. A payroll with many wrong names hangs, and names no line

- State: fixed
- Class: E
- Takes: `--check-names`, and more than 30 wrong names
- Found by: an independent trial (G44)
- Tests: `TestWrongNamesAreListedThoughNoMoreCanBeChecked`

**How it showed.** With 45 wrong names in 200 rows, the command waited for its whole timeout, and then said only `busy`.

**Cause.** After 30 wrong names the receiver's wallet answers `busy`. The payroll insisted on each of the other quotes, and then returned that error in place of the faults that it had found.

**The fix.** Once a row is known to be wrong, nothing will be sent, so the payroll does not wait for a name to be checked. It did so already for rows with no name.

**Cost.** One run lists only the wrong names that could be checked, which is about 30. The next lists more.
