# 2931. A payroll with "January salary in USD" under "Beneficiary reference" is read as KES

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAHeadingThatMentionsAPersonHidesNoCurrency`, `TestOnlyAColumnOfNamesIsNotReadForACurrency`

**How it showed.** A row of 500 pays 500 KES, and the command exits with 0. So it does under "Staff notes", and with "USD" under "Employee paid in". The guide excepts only a column of names.

**Cause.** A column is taken for one of names if any part of its heading is such a word. The fix of [2852](2852-payroll-takes-a-place-for-a-currency.md) added "beneficiary" to those, and such a file was refused before it.

That fix also takes the units in "Wages in Rs." and "Salaries in USDT" for places.

**The fix.** A heading is one of names only if it ends in such a word, or begins with "Name of". Those units are known now.

**Cost.** None that we know of.
