# 3803. A lone replica asks for its clock to be put right while its notaries are still starting

- State: fixed
- Class: E
- Takes: a whole network that starts at once on a busy machine, after a stop
- Found by: CI
- Tests: `TestNotariesThatAreSlowToStartCauseNoError`

**How it showed.** Two tests of upgrades each failed once, since a replica had logged an error when only one notary had answered. It served soon afterwards. That the others were slow to start is inferred, since their logs were not kept.

**The fix.** The replica is unready, and says why, as soon as before. It logs the error ten seconds later.
