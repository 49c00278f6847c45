# 8022. With one replica lost, a ledger stops if another restarts just as its notaries go down

- State: open
- Class: E
- Family: faults
- Takes: a demoted replica, a restart, and the loss of two notaries in the seconds before
- Found by: an independent trial
- Tests: `TestAVoterRestartsBesideADemotedReplicaAsItsRegistrarsGoDown`, `TestAReplicaThatWaitsForRegistrarsNamesThem`

**How it shows.** The restarted voter does not rejoin, so the ledger has no majority. That ends when a quorum of its [registrars](../registrars.md) or the demoted replica is back, or with a vouch.

**Cause.** It is the cost of [2422](2422-a-sound-majority-waits.md). The voter's disk may be from before a recall of the demotion, and only the registrars can say that there was none. A leader drops that condition when they fall silent, but needs this voter to commit that.

**What was mended.** The replica named only the demoted peer, and so steered its operator to `--vouch`. It now names the silent notaries, and says to mend those links first.
