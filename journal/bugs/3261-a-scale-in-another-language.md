# 3261. A payroll with the title "Mishahara kwa maelfu" is paid in units if its currency is stated

- State: fixed
- Class: B
- Takes: a sheet that states its currency, and whose title gives a scale in words that the command does not know
- Found by: a developer, by reading
- Tests: `TestAScaleInAnotherLanguageIsRefusedThoughTheCurrencyIsStated`

**How it shows.** It is what remains of [3161](3161-a-scale-before-a-currencys-full-name.md). The title is Swahili for "Wages in thousands". A row of 500 with KES in its column `currency` is read as 500 KES, though the guide says that a title with a scale is refused.

**Cause.** A title that is not understood stops a run only until the currency is stated ([2850](2850-a-title-in-another-language.md)), and that says nothing of a scale.

**The fix.** [A payroll that is not understood in full](../payroll-understood.md) is paid only once its total is confirmed. A stated currency confirms nothing.
