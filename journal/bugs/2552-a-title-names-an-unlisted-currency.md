# 2552. A payroll with the title "Wages in Ethiopian birr" is read as KES

- State: fixed
- Class: B
- Takes: a sheet whose title alone names its currency, in words that are not listed
- Found by: a review
- Tests: `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused`, `TestACellNamesACurrencyOnlyWhereItStandsAsOne`

**How it showed.** It is what remained of [2339](2339-payroll-currency-unread.md). A row of 500 became 500 KES, and the title was only shown as ignored.
So it was with "Currency: CAD, January 2027" and "Wages_USD_2027", with the memos "in USD" and "yen", and with `cad` in a column with no heading.

**Cause.** A title was matched against a few phrases, and a short list of codes and names.

**The fix.** Text is split into words. Every code in use, every sign, and the English name of every currency counts anywhere in a title. Where a title says what its amounts are in, as after "Wages in" or "Currency:", any word counts that is not a date or the like, so "in greenbacks" needs no list.
A name that is also a common word, and any name in a cell, must stand where a currency would. "ALL STAFF", "Prepared by Mark Rand" and the memo "CAD drawings" pass. So now does "Wages in Kenyan shillings" for KES.

**Not chosen.** To refuse any file with a title unless its currency is stated would refuse sheets that have one reading. That leaves [titles in other languages](2850-a-title-in-another-language.md).

**Cost.** This rule [missed some units](2851-payroll-units-in-unlisted-places.md) and [refused some clean files](2852-payroll-takes-a-place-for-a-currency.md), and has been replaced.
