# 2572. A closed pair trades at its old price after an outage of five firm times

- State: fixed
- Class: E
- Takes: a restart
- Found by: an independent trial
- Tests: `TestAFirmPriceOutlastsARestartButNotALongOutage`

**Cause.** The fix of bug 2417 took a run to have lasted two minutes beyond its last save.

**The fix.** It saves four times in each firm time, so a price is honoured for at most one and a half of those after a stop. Meanwhile an order with no quote can have it too, since a connector cannot tell which were quoted.

**Cost.** Those synced writes, for which nothing waits.
