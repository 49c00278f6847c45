# 204. With one replica restored from a backup and one bad bit on another, a ledger goes on without confirmed transfers that it has set aside

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 16
- Tests: `TestAnOldDiskDoesNotOutvoteALogThatWasSetAside`, `TestALogThatWasSetAsideIsSalvagedThoughItIsNotKnownToBeCommitted`, `TestALedgerWaitsForWhatIsOnlyInAStoreThatWasSetAside`, `TestACorruptLeaderWithAnUncommittedEntryRecoversFromAPowerCut`, `TestALogOfAnotherHistoryIsNotSalvaged`

**How it showed.** One replica of three is down while the others confirm transfers. One of those comes back from a backup. The other finds a flipped bit in its store, and sets its data aside, with a log that is whole.
All three then said that they were ready, and the transfers were gone. Two disks of three are affected, which is beyond what docs/promises.md assumes, but the data still existed.

**Cause.** `Group.misgiving` heeded what was set aside only if a majority's disks were empty. An old disk is not empty, and does not have all that was committed.

**The fix.** A replica now uses the log that it set aside (replication/salvage.go). It copies from a peer as before. If the old log goes further, it then appends that log's tail, as if from one more peer.
It reports how far that log goes in its answers to surveys, and other starting replicas wait until a live log has got there. If the old log begins at a checkpoint that no live log reaches, the gap was committed, and they all wait for the operator.
A damaged log is used as far as it is sound. One of another history is ignored, and one whose history is unknown is waited for, and not used: see [bug 434](434-damaged-founders.md).

Two simpler rules were rejected. To wait whenever such a log goes furthest would stop a sound ledger after one corrupt disk and a power cut. To wait only for what is known to be committed would lose the last transfers, since a follower learns of a commit after the client does.

**What it costs.** `Standing` has a new field. A replica of an earlier release ignores it, and does not wait. A start that has to salvage delays the others by its copy and up to half a second. Speed was not measured.
What lies beyond the damage in a *log*, with the other copy on an old disk, is still lost in silence: no copy of it is left, and it looks like one bad disk, which must not stop a ledger.

**The tests.** Without the fix the first says "L/0 has 3 escrows, and should have the leader's 6". With it the ledger recovers all six by itself. The others cover a tail that its holder did not know to be committed, a gap that needs the operator, a sound ledger that must not wait, and a log from a trial.
The case that first showed it, on real processes with 26,000 transfers, now ends with all three replicas waiting and naming the guide (one run).
