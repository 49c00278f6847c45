# 2851. A payroll with the memo "January salary USD" is read as KES

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused`, `TestACellNamesACurrencyOnlyWhereItStandsAsOne`, `TestAPayrollWhoseTitleGivesAScaleIsRefusedThoughItStatesItsCurrency`, `TestWordsAfterASplitAmountDoNotHideIt`

**How it showed.** A row of 500 paid 500 KES. So it did under "Figures in thousands of KES", "Payroll (Botswana Pula)", "Payroll [RUB]" and "January wages (ZWL)". The last two came with the fix of [2552](2552-a-title-names-an-unlisted-currency.md). And `1250,000 only` paid 1250.

**Cause.** A currency counted only in a listed place, such as alone or after "in". A scale counted only as an unknown word in such a place. The library's table of codes is old.

**The fix.** The rule runs the other way: a currency or scale counts wherever it stands. Only a word with another meaning is excused, if a neighbour makes it part of a name, as in "Li Yuan" or "CAD team". A word of pay, a date or its own country does not.
A title's scale is refused even beside a column `currency`, which says nothing of that. A split amount is judged without the unit or the "only" that follows it.

**Not chosen.** To refuse every title with a word that is not known to be harmless would misread nothing, but would refuse "Salaries in Kenya". That leaves [2850](2850-a-title-in-another-language.md).

**Cost.** A memo such as "refund of $20" needs a column `currency`. So does a bare "shillings", which four countries have.
