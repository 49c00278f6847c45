# 3302. A refunded order says that its receiver may have been paid, though the last ledger has just said no

- State: fixed
- Class: B
- Takes: a universal order whose deadline passes while its wallet asks the last ledger why it came back
- Found by: the long tests
- Tests: `TestTheLastLedgersWordCountsThoughTheDeadlinePassesOnItsWay`

**How it showed.** At d8bfab04, `relay-lab sim --members --seed 1523` ended with `only a cheat is blamed: p0 blames`. The order was refunded as `stalled`, with no `by`. That means that the receiver may have been paid, so a payroll would never try the row again.

**Cause.** The change of members played no part. The order was refunded at 2.46 s, and its deadline was 3.510 s. At 3.480 s the wallet asked the last ledger whether the receiver had declined. The answer, that there was no such hop, came at 3.515 s, and was used for that question alone. The deadline had passed by then, so the wallet was in doubt.

**The fix.** That answer also counts as the ledger's word that the receiver was not paid.
