# 673. A ledger whose replicas were all paused shows no break, so an honest connector is blamed

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a tester of the fixes
- Tests: `TestAPauseOfEveryReplicaIsABreakUntilItsEnd`

**How it showed.** A universal payment's receiver is paid. All three replicas of either ledger are paused until just after the sender's escrow expires. The order ends as `stalled` by the connector, in 6 runs of 6 on real processes.

**Cause.** The fix of [bug 512](512-outage-until-the-expiry.md) began the service anew in the first round after a pause, by the log's time. That is the median of the replicas' clocks, and stands still until the peers report. So the break seemed to end when it began.

**The fix.** A jump in the log's time is a break too.

**What it costs.** Nothing more than bug 512's fix.

**The tests.** The test fails without the fix. The tester's case was rerun once for each ledger, and named nobody.
