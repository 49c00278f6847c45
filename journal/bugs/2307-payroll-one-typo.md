# 2307. One mistyped amount has a payroll's other rows paid a thousandth, with exit 0

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNoRowOfAPayrollChangesAnothersAmount`

**How it showed.** This is finding F7. With `38,00` typed for `38,000`, the rows `45,000` and `250,000` were paid 45 KES and 250 JPY.

**Cause.** One cell chose the decimal mark of the whole file.

**The fix.** An amount's own text and asset decide its value, and the other rows can only have it refused. An amount that is one digit from having two readings vouches for no decimals, and is itself refused if another row has its mark between thousands. [A payroll's keys](../payroll.md#files) has the other designs.

**Cost.** In an asset with three decimals or more, `1,250` is no longer taken for thousands, and in any other it is no longer taken for decimals. Both are refused.
