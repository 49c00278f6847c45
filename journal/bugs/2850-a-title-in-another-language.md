# 2850. A payroll with the title "Mishahara kwa pauni" is read as KES

- State: fixed
- Class: B
- Takes: a sheet whose title alone names its currency, by no code, sign or English name, or in words that read as a name
- Found by: a review
- Tests: `TestAPayrollWhoseTitleNamesACurrencyInAnotherLanguageIsRefused`, `TestAStatedCurrencyIsCheckedAndConfirmsNoTitle`

**How it shows.** It is what remains of [2552](2552-a-title-names-an-unlisted-currency.md). The title is Swahili for "Wages in pounds". A row of 500 becomes 500 KES, and the title is only shown as ignored.
So it is with "Wages in Greenbacks" and "Naira staff wages", which have the form of "Salaries in Kenya" and "CAD team wages".

**What was tried.** Four rules in turn ([2339](2339-payroll-currency-unread.md), 2552, [2851](2851-payroll-units-in-unlisted-places.md), 2931). The last also knows the dollar and the euro in a few languages. A trial broke each of the first three within the hour.

**Why we thought that no rule could fix it.** Two things are required: a title that names another currency must have its file refused, and a file with one reading must be paid as it is, as the released guide promises.
Take "Wages in X", for an X that is on none of the reader's lists. It must be refused if X is a currency, and paid if X is a place, and the two files differ in nothing else. Slang and the names of places are both without end, so every list leaves such a pair.
To refuse both would end the wrong answer for titles, at the price of nearly every titled sheet. It would not end it for memos, which are free text too.

**An independent review.** The argument holds for any rule that sees only the file and must meet both demands. It does not show that no fix exists.
The command could refuse a sheet with text that it has not understood until the payer names the currency. Such a sheet would still be paid as it is, for one more word.

**The fix.** The list now says what is safe, so a word that it lacks causes a refusal. If a title has a word that is no date, currency or word of pay, then each row's currency must be stated: by the row, by the heading of the amounts, or by `--currency`.
That flag converts nothing and excuses nothing else. A row whose receiver gets another asset is refused, and so is a title that plainly names one.

**Cost.** A sheet with a title such as "Acme Ltd" and no stated currency was paid by the last release, and now needs the flag. A script that pays one stops, with nothing sent and a message that gives the flag.
`TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused` required such titles to be paid unasked. It now requires the question, and the payment after the answer.

**What remains.** Memos and other columns are read as before ([3260](3260-a-cell-in-another-language.md)).

**Since then,** [confirming the total](../payroll-understood.md) has taken the place of `--currency` for such a title.
