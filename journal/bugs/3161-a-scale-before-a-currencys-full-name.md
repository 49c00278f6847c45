# 3161. A payroll with the title "Wages (Thousand Kenyan Shillings)" is paid in units

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestAScaleIsRefusedInItsOtherUsualForms`

**How it shows.** A row of 500 pays 500 KES, and the command exits with 0. So it does under "Unit: 1000 KES", "Wages in KES 1000s", "Wages (KES mln)" and "Wages (kKES)".
That was so in 2 runs of 2 on real processes. "Wages (thousand KES)" is refused.

**Promise broken.** The payroll guide refuses a title with a scale.

**Cause.** It remains of [2930](2930-a-scale-beside-its-currency.md). `inName` looks only at the next word, and "Kenyan" is no unit, so "Thousand" passes for part of a name.
`roundScale` knows a round number only after "in", "x" or a bracket, and not beside a currency. The list of scales lacks "mln", "Mio" and "MM", and a letter before the code.

**The fix.** A scale counts before the first word of a currency's full name. A round number counts beside a currency, after a colon, and in the plural. The missing short forms are listed, before a code as well as after it.

**Cost.** A title such as "Bonus of 1000 KES" is refused, and must be reworded. The scales are still a list, so an unknown one passed once the currency was stated ([3261](3261-a-scale-in-another-language.md)).
