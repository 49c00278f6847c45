# 2803. A day's profit is valued at a rate outside all of that day's prices

- State: fixed
- Class: B
- Takes: plain use of a fed pair
- Found by: an independent trial
- Tests: `TestADayIsValuedAtTheMeanOfItsPastRates`

**How it showed.** A feed moved by 2% between trades of different sizes. Profits of 1,599 and 1,575 were given as 7,476 and -4,433.

**Cause.** The fix of bug 2574 fitted one line to a day's trades, which magnifies a rate that moves with their size.

**The fix** and its cost are those of [bug 2575](2575-two-past-fees-in-a-day.md). The test also has the case of one trade at a past rate again, which the fix of bug 2574 had given up.
