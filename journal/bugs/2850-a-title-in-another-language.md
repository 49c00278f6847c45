# 2850. A payroll with the title "Mishahara kwa dola" is read as KES

- State: open
- Class: B
- Takes: a sheet whose title alone names its currency, by no code, sign or English name, or in words that read as a name
- Found by: a review
- Tests: `TestAPayrollWhoseTitleNamesACurrencyInAnotherLanguageIsRefused`

**How it shows.** It is what remains of [2552](2552-a-title-names-an-unlisted-currency.md). The title is Swahili for "Wages in dollars". A row of 500 becomes 500 KES, and the title is only shown as ignored.
So it is with "Wages in Greenbacks" and "Naira staff wages", which have the form of "Salaries in Kenya" and "CAD team wages".

**Why it is open.** Without a dictionary of the language, nothing tells that title from "Mishahara kwa Januari", which names a month. The one rule that needs none is to refuse every file with a title unless it states its currency. That would refuse most sheets that have only one reading, so it was not taken.
