# 235. A frozen replica that thaws after it was started elsewhere votes with its old log, and the ledger loses a confirmed transfer

- State: fixed
- Class: A
- Takes: ordinary faults
- Found by: a tester of the core
- Tests: `TestAReplicaThatThawsAfterItsSuccessorStartedLosesNothing`, `TestAThawedReplicaDoesNotHelpToLoseWhatItsSuccessorConfirmed`, `TestAThawedReplicasAnswerDoesNotCount`, `TestASupersededReplicaRejoinsWhenItIsRestarted`

**How it showed.** A/0's machine froze, and A/0 was started on another with the same key and an empty disk. It confirmed a transfer with A/1 while A/2 was cut off. Those two then had a short outage, and the old machine thawed. It voted for A/2, and the balance went from 1,001 back to 1, for good.

**Cause.** The restart rule ran only at a start, and took it that the replica's earlier process had ended. A/2 had answered the successor's survey, but kept nothing of that, and took any message under A/0's name. The fix for bug 13 did not help, since the key was the same.

**The fix.** Each process takes an *incarnation*, higher than any that is known for its replica. Peers sync it before they answer its survey, and from then on ignore Raft's messages, and answers to surveys, from any lower one. Answers list all known incarnations, so a wiped peer learns them again. A process that has rejoined and hears of a higher one stays out until it is restarted (bugs 283, 284 and 286 are what this left). [ledger.md](../../docs/ledger.md#a-process-that-was-only-frozen) has the rule.

**What it costs.** `Raft`, `Survey` and `Standing` have new fields, some 14 bytes on each of Raft's messages, and a replica has a new file, `incarnations`. An earlier release ignores both, and is not fenced. A start syncs that file on every replica, and one with an old or empty disk surveys once more. A second process that is started by mistake now takes the replica's place from the first. A vouched start tells only a majority, so a vouch now includes the operator's word that no other process is left. Speed was not measured. The model in `lab/models` has no second process.

**The tests.** The first is the case that showed the bug, on real nodes. With the fence disabled: "the ledger confirmed 1001 in A:1, and answers 1". With it, it passes. The others are deterministic, and fail with the fence disabled. They cover a peer that restarts or is wiped after hearing of the successor, the old machine's answer to a survey (which also lost the transfer), and going back to the old machine.
