# 2575. Two past fees in one day distort that day's profit

- State: fixed
- Class: B
- Takes: a fee that changed within the day, and is large beside its trades
- Found by: a review
- Tests: `TestTwoPastFeesInOneDayAreNotTakenForRate`, `TestAPayoutsTrailHasWhatItsRateAsked`, `TestATrailOfTheFirstVersionOpens`

**Cause.** The fix of bug 2574 fitted one line to all the trades at past prices. Nothing recorded each trade's fee.

**The fix.** A payout's trail now says what its rate asked for it, and the profit goes by that.

**Not chosen.** A test of how well the line fits cannot work: small trades at one fee and large ones at another lie exactly on a line of the wrong slope. A file of past fees would differ between a connector's two nodes, and go with its disk.

**Cost.** The trail has one more number. A report with trades at past prices reads their ledger twice.

This fix caused bugs [2809](2809-a-partner-cannot-read-new-trails.md) and [2810](2810-earlier-days-lose-their-profit.md).
