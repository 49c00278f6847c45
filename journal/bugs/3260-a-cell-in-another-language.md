# 3260. A payroll's row with "pauni" in its memo or an ignored column is read as KES

- State: open
- Class: B
- Takes: a sheet in which only a memo or an unknown column names the currency, by no code, sign or English name
- Found by: a developer, by reading
- Tests: `TestAPayrollWhoseCellNamesACurrencyInAnotherLanguageIsRefused`

**How it shows.** It is what remains of [2850](2850-a-title-in-another-language.md). The row `kenya:2,500,pauni` is paid as 500 KES, though the last word is Swahili for pounds. The guide says that a file with two readings is refused.

**Cause.** A cell is searched for the currencies that we know, and any other word passes.

**A way to fix it.** The rule for titles would do: refuse a word that is not understood until the payer gives `--currency`. We did not apply it, since nearly every memo has such a word, so nearly every sheet that follows the released guide would stop.
Meanwhile the command names each column that it ignores, and a payer who gives `--currency GBP` is refused.
