# 2552. A payroll with the title "Wages in Ethiopian birr" is read as KES

- State: open
- Class: B
- Takes: a sheet whose title alone names its currency, in words that are not listed
- Found by: a review
- Tests: `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused`

**How it shows.** It is what remains of [2339](2339-payroll-currency-unread.md). A row of 500 becomes 500 KES, and the title is only shown as ignored. "Wages in Ugandan shillings" is refused. It was shown with the code that reads the file.

**Cause.** A title is searched for a list of codes, signs and names, and no list has them all.

**A way to fix it,** not tried. Refuse a file with a title unless its currency is stated. That would also refuse sheets that work today.
