# 2917. `may-stop` allows a stop while another voter is far behind, and the ledger then confirms nothing

- State: fixed
- Class: B
- Takes: a replica that is catching up over a slow line
- Found by: an independent trial
- Tests: `TestAReplicaMayNotStopWhileAnotherIsFarBehind`

**How it showed.** One of three replicas came back from a cut, on a line of 30 KB a second. It had 269 of 8,004 changes, and said that it was ready. `relay admin may-stop` exited 0 for the other follower. Once that had stopped, no payment was made in 30 s.

**Cause.** `answerStanding` asks only whether the replica is ready. One that has not restarted is, as soon as it is promoted. `Fragile` knows better, but only at the leader.

**The fix.** Each answer has the time of the last entry that its replica has applied. One that is over a second behind the asker has not caught up.

**Cost.** One field in that answer. A peer of an earlier release sends none, and is taken at its word as before.
