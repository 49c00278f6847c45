# 61. A wallet's clock that is over a month ahead for some seconds deletes every open Open Payments bill

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOpenBillOutlastsAClockThatIsAheadForAMoment`

**How it showed.** A wallet's clock was a year ahead for twelve seconds. Every open bill was deleted.

**Cause.** The sweep deleted for good on one reading of the wallet's clock.

**The fix.** A record is swept only once it has perished by two clocks: the wallet's, and a horizon that the wallet's clock cannot move. That is the ledger's stamp on the latest payment that ended, plus the time that the process has run since. It is saved at each sweep, so a start with a wrong clock deletes nothing either. Only a store that has no horizon yet begins from the wallet's clock, until the first payment ends.

**What it costs.** One small sync every 10 s, and one more entry in the store, `horizon`. After downtime, sweeping is late by that much until some payment ends.

**The tests.** The first got 404 without the fix, and passes with it. The second, written with the fix, restarts with each clock wrong in turn, and checks that sweeping still happens when they agree.

**Since then.** The mechanism of this fix has been replaced, and some of its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
