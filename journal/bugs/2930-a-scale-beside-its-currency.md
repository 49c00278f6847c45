# 2930. A payroll with the title "Wages (thousand KES)" is paid in units

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAScaleBesideItsCurrencyIsRefused`, `TestAPayrollWhoseTitleGivesAScaleIsRefusedThoughItStatesItsCurrency`

**How it showed.** A row of 500 pays 500 KES, and the command exits with 0. So it does under "Wages (KShs million)", "WAGES (KES THOUSAND)", "Amounts in 1000 KES", "Wages (KES000)" and "Wages (EURm)". The guide says that a title with a scale is refused.

**Cause.** The rule of [2851](2851-payroll-units-in-unlisted-places.md) excuses "thousand" and "million" as part of a name, even if their neighbour is a currency. It knows no scale that is written as 1000, as "bn" or "billion", or joined to a code.

**The fix.** A neighbour that is plainly a unit makes no name. A scale that is joined to a code is parted from it, and a round number is one after "in", "x" or a bracket.

**Cost.** A title such as "Bonus (1000 each)" is refused.
