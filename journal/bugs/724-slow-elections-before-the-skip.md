# 724. Between a setback and the ledger's next write, an election beside a replica of the last release can take seconds

- State: fixed
- Class: E
- Takes: an operator's act, during an upgrade and with a replica down
- Found by: a tester of the fix of bug 721
- Tests: `TestOnlyNewWorkWaitsForAWitnessAndOnlyAfterEveryReplicaHasStarted`

**How it shows.** One replica of three runs the last release, and one is down. After `--vouch` for the third, six elections on real processes took 1.0 to 3.8 s. With a replaced majority and no write since, ten failovers took 0.5 to 1.7 s. A leader always came.

**Promise broken.** P39.

**Cause.** That of [bug 723](723-slow-elections-after-the-skip.md), while the skip is still due. The older release does not know that it should make way.

**Why it is open.** To let that replica lead brings back [bug 721](721-earlier-survivor-leads.md), which gives wrong answers. The guide says to upgrade the survivor first. A leader could log the skip as it takes office, which would leave only the first election slow. That has not been tried.

**The fix.** A replica of an earlier release can no longer link, and setbacks are gone, so no replica passes over a candidate. See [eras](../eras.md).
