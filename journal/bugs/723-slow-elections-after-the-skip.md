# 723. Once a ledger has had a setback, every failover beside a replica of the last release is slow

- State: fixed
- Class: E
- Takes: an ordinary fault, during an upgrade and after an operator has vouched for or replaced disks
- Found by: a tester of the fix of bug 721
- Tests: `TestOnlyNewWorkWaitsForAWitnessAndOnlyAfterEveryReplicaHasStarted`

**How it showed.** One replica of three ran the last release, and the other two had been replaced. Ten failovers on real processes took 0.6 to 2.1 s, where they had taken 0.04 s. It was in no release.

**Promise broken.** P39: a failover takes at most the published 1.5 s.

**Cause.** The fix of [bug 721](721-earlier-survivor-leads.md) ignores the older replica's pre-vote after a setback, and a setback is never forgotten. The older one, with an equal log and a lower number, ignores its rival's in turn while it hopes to win.

**The fix.** A replica passes the other over only while its own cursor is short of the setback, so only until the skip. What happens before that is [bug 724](724-slow-elections-before-the-skip.md).

**The test.** Without the fix its failovers took up to 3.3 s. On real processes, after one write had logged the skip, ten took 0.03 to 0.04 s.

**Since then** skips have been replaced by [eras](../eras.md), and a replica of an earlier release can no longer link. The tests above are those of the replacement.
