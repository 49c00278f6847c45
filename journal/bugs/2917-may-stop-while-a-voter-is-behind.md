# 2917. `may-stop` allows a stop while another voter is far behind, and the ledger then confirms nothing

- State: open
- Class: B
- Takes: a replica that is catching up over a slow line
- Found by: an independent trial
- Tests: `TestAReplicaMayNotStopWhileAnotherIsFarBehind`

**How it shows.** One of three replicas came back from a cut, on a line of 30 KB a second. It had 269 of 8,004 changes, and said that it was ready. `relay admin may-stop` exited 0 for the other follower. Once that had stopped, no payment was made in 30 s.

**Cause.** `answerStanding` asks only whether the replica is ready. One that has not restarted is, as soon as it is promoted. `Fragile` knows better, but only at the leader.

**A way to fix it,** not tried. Have the leader's answer say whether each voter keeps up.
