# 4120. Five seconds after a replica is lost, its ledger and every connector on it stall for a second

- State: fixed
- Class: E
- Takes: a lost replica, under a load of universal payments
- Found by: a benchmark
- Tests: `TestALongerGapHasNothingSinceTheStartReadAgain`, `TestADemotionInterruptsNoCaller`

**How it showed.** `lost-site --on small` recovered from its loss in 3 s. Its p99 then rose again to between 2.5 and 4 s, just as the ledgers demoted their lost replicas.

**Cause.** A demotion lengthens connectors' gaps, and a connector reads its executions back to two gaps before its start. If it had found none there, it had no cursor to go on from, and began again at the present.
So it read, verified and claimed all that it had paid out since it started, however long ago that was. One hub's rounds took 130 ms, where they had taken under one.

The news also came as a new `Leading`, after which every caller watched again and repeated all that was pending. We took that for the cause, and to mend it alone changed nothing that we could measure.

**The fix.** The second reading begins where the stream did, and the news says that the leader goes on.

| `lost-site --on small` at 7 million an hour on ten cores, one run each | Paid within a second, from 5 s after the loss | Worst second's p99 in that time |
|---|---|---|
| Only the news is mended | 70.5% | 2,532 ms |
| Both | 100% | 742 ms |
