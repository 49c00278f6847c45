# 3160. A payroll with "January salary in USD" under "Message to beneficiary" is read as KES

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAHeadingThatEndsInAPersonHidesNoCurrency`

**How it shows.** A row of 500 pays 500 KES, and the command exits with 0. So it does under "Note to employee", "Reference for beneficiary" and "Remarks for staff", and beside an empty column that is headed "All amounts in USD".
That was so in 2 runs of 2 on real processes. Under "Remarks" the file is refused.

**Promise broken.** The payroll guide refuses another currency in "any column but one of names".

**Cause.** It remains of [2931](2931-a-heading-hides-a-currency.md). `nameHeading` takes any heading that ends in a word for a person as one of names. Nothing reads the heading of an ignored column for a currency.

The rule also errs the other way: "BOB" under "Name on account" or "Employee name (as per ID)" has its file refused.

**The fix.** A heading is one of names only if all of it is on the list, so an unknown heading has its cells read. The heading of each ignored column is read too: for a currency, and if the column is empty, for a scale.

**Cost.** A sheet with a column such as "USD equivalent", or with "BOB" under an unusual heading, needs a column `currency`. A currency in another language still passes ([3260](3260-a-cell-in-another-language.md)).
