# 2852. A payroll with the title "Salaries in Kenya" is refused

- State: fixed
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAPayrollWhoseTitleSpellsOutAnotherCurrencyIsRefused`, `TestACellNamesACurrencyOnlyWhereItStandsAsOne`

**How it showed.** So were "Payroll in FY2027", "CAD team wages", and a beneficiary called Li Yuan.

**Cause.** The fix of [2552](2552-a-title-names-an-unlisted-currency.md) took any word after "Salaries in" for a currency, and any currency's name at the end of a short cell.

**The fix.** The rule of [2851](2851-payroll-units-in-unlisted-places.md) excuses names. An unknown word with a capital after "Salaries in" is a place, unless it has the shape of a code. After "Amounts in" or "Currency:" it is still a unit.
