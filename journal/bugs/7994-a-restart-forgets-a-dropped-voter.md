# 7994. An entry that drops a voter outright stops the ledger if another replica then restarts

- State: open
- Class: D
- Takes: a ledger's entry that is signed without `relay ledger replicas`, one replica that is down, and a restart of another
- Found by: a review (K40)
- Tests: `TestADroppedVoterStillCountsAfterTheOtherHasRestarted`

**How it shows.** This is what [6400](6400-a-dropped-voter-stops-the-ledger.md) has left. One replica of three is down and demoted, an entry leaves out a second, and the third restarts. It says that there is no answer from the second, which is running, and the ledger confirms nothing for the 30 s that the test waits.

**What to do.** Bring the first replica back, or sign an entry that lists the second again.

**Cause.** A replica keeps a dropped voter's key and address only in memory.

**What to try.** Save them beside the roster until that has let the voter go.
