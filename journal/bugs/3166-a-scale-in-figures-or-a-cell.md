# 3166. A payroll with the title "Wages (10³ KES)" is paid in units

- State: fixed
- Class: B
- Takes: a sheet that gives its scale as a power or a hundred, or in a cell of a row that states its currency
- Found by: an independent trial
- Tests: `TestAScaleInFiguresOrInACellIsRefused`

**How it shows.** A row of 500 pays 500 KES, and the command exits with 0. So it does under "Wages (KES 10^3)", "Wages in 100 KES" and "Wages /1000", and with "thousands" in a column `unit` beside a column `currency`.
That was so in 2 runs of 2 on real processes, and before the fix of [3161](3161-a-scale-before-a-currencys-full-name.md) too. "Unit: 1000 KES" is refused, and so is that cell if the row states no currency.

**Promise broken.** The payroll guide refuses a title with a scale, and a file with two readings.

**Cause.** It remains of 3161. `scaleOf` knows only thousands that are written out, and `unknownIn` takes every number for a date, so the payer is not asked.
`checkCurrency` reads no other cell once a row has stated its currency, though that says nothing of a scale.

**The fix.** [A payroll that is not understood in full](../payroll-understood.md) is paid only once its total is confirmed. A figure in a title is understood only as part of a date, and a cell counts whether or not its row states a currency.
