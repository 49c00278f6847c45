# 2339. A payroll's `500,USD` pays 500 KES

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollInAnotherCurrencyIsRefusedWhereverItSaysSo`, `TestAFileOfAccountsLosesNoRowOrColumnInSilence`

**How it showed.** This is finding F39. `500,USD` paid 500 KES if the column was headed `Currency Code`, or not at all. With no heading, or with `--json`, nothing said that a column was passed over.

**Cause.** Only two headings were known for a currency, and other columns were dropped unread.

**The fix.** Unless a row states its currency in the column for it, it is refused if another currency is named in any other column, as its memo, or in a title. Every ignored column is named, on the standard error with `--json`. Refusing all unknown columns was rejected, since nearly every real sheet has some.

**A wrong guess.** The first version took any ISO code in lower case for a currency, and refused a sample that had the word `all`.

**Cost.** Such a file is now refused, with its line. No format changes.

**Its trial** found three titles that were still only named as ignored: "in US dollars", "($)" and "in CAD for January". They are now refused. No list can know every way to name a currency, so every ignored title is still shown. What remains is [bug 2552](2552-a-title-names-an-unlisted-currency.md).
