# 1265. A twin that sleeps through a restore takes over again, and its successor exits

- State: fixed
- Class: D
- Takes: a paused wallet, a successor, and a restore
- Found by: the attack on rows
- Tests: `TestATwinThatSleepsThroughARestoreLeavesItsSuccessorInPlace`

**How it showed.** On real processes, the successor exited with status 3, which a supervisor leaves stopped. The old process served in its place, under the settings and the token that it had started with.

**Cause.** Every process took a new term in a new era, and a restore takes the term back, so its size said nothing.

**The fix.** A term's lowest byte counts the ledger's eras. A process that has had a term is deposed if it finds another's that is later in the same era, or of the new one.

**What remains.** If the backup is from before the successor's start, and the twin reaches the restored ledger first, it is the twin that serves.
