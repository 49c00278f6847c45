# 438. With one replica of five down, restarts of two others stop the ledger, however far apart they are

- State: fixed
- Class: E
- Takes: ordinary faults
- Found by: a tester of the ledger
- Tests: `TestFiveReplicasOutlastRestartsInTurnWhileOneIsDown`, `TestWithOneOfFiveGoneARestartCostsAtMostAFailover`, `TestFiveReplicasOutlastRestartsInTurnWhileTwoAreDown`

**How it showed.** One replica of five is down. A second restarts on its own disk, and stays out while the other three serve. When a third restarts, four are up with sound disks, and the ledger answers nothing until the first is back or an operator vouches. Nothing is lost, and no answer is wrong.

**Promise broken.** A ledger serves while only a minority has failed.

**Cause.** A starting replica waits for every peer's answer, whatever their number (`concludeSurvey`).

**A fix may be possible.** The argument of [bug 312](312-restart-while-one-is-down.md) needs a majority of which no other member answers. With five replicas and one silent there is none. Viewstamped Replication recovers from the answers of a majority that are running, with the leader among them.

**Why it was left.** To accept three such answers is not safe by itself, by reasoning; no fix was built or model-checked.

- Y may have voted for the silent X, in a term that nobody else has seen, and have lost that with its disk. It could then vote for Z in the same term. X and Z each need only one more vote, and both would lead.
- A [paused process](286-two-frozen.md) goes on at the word of one running peer, because a successor has asked *every* replica. X could give that word wrongly.
- A machine with a new key likewise relies on every other replica's knowing of it.

Each of these would need a rule based on majorities, and `lab/models/restart.pml` has only three replicas. A mistake would lose confirmed data, to spare an operator a vouch.

**The fix.** The three that run [demote](../demotion.md) the silent replica, and the one that waits then rejoins. A demoted replica does not stand, so a forgotten vote for it is harmless. It learns of successors from the leader that promotes it, and is promoted only if it has the same keys.
