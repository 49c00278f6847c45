# 301. A connector whose missing pair is put back by a reload says that it has drained while it is still owed

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 261
- Tests: `TestAConnectorCountsWhatItIsOwedOnAPairThatIsPutBack`

**How it showed.** An atomic payment from A to B executed on B while A was cut off from the notaries. The connector started with no disk and no pair on A. The operator put the pairs back and reloaded, as the guide says. `relay admin drained` succeeded while A still held 5,001 for it, and the money was stranded when it left.

**Cause.** Since [bug 210](210-ledger-dropped-and-disk-lost.md), a ledger with no pair is watched for claims alone, and its atomic escrows are passed over. A new pair used to open a new stream. Now it found one open, so the held escrows were never shown again.

**The fix.** When such a ledger gets a pair, its stream is asked for the held escrows again, and they are taken up as after a start. The stream keeps its cursor, so no change is missed.

**What it costs.** The new pair waits for that reading, as it would after a start. That was not measured. No format changed.

**The tests.** The test failed without the fix, and passes with it. The case that first showed it, with real processes, now has one payment under way and does not drain, whether the receiver accepts before the restart or after the reload (one run of each).
