# 3260. A payroll's row with "pauni" in its memo or an ignored column is read as KES

- State: fixed
- Class: B
- Takes: a sheet in which only a memo or an unknown column names the currency, by no code, sign or English name
- Found by: a developer, by reading
- Tests: `TestAPayrollWhoseCellNamesACurrencyInAnotherLanguageIsRefused`

**How it shows.** It is what remains of [2850](2850-a-title-in-another-language.md). The row `kenya:2,500,pauni` is paid as 500 KES, though the last word is Swahili for pounds. The guide says that a file with two readings is refused.

**Cause.** A cell is searched for the currencies that we know, and any other word passes.

**The fix.** [A payroll that is not understood in full](../payroll-understood.md) is paid only once its total is confirmed. That costs a script one flag for a sheet with free memos, and a person one answer.
