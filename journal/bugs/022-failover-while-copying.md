# 22. A follower that is copying from the leader doubles the time of a failover, beyond the published bound

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAFollowerThatIsCopyingDoesNotPutOffAFailover`

**Seen at ccfae1d** (unit test): "the next commit came 3.272s after the leader was paused, and the bound is 1.5s"; 5 of 5 seeds failed (deterministic); 0.5 s.

**How it showed.** A follower was cut off, and is copying the leader's checkpoint when that leader is paused. It has lost nothing, and with the third replica it makes a majority. Yet the next commit takes 3.1 to 3.3 s. Connectors size their gaps by the published 1.5 s; no loss was shown.

**Promise broken.** ledger.md: "a caller had its next commit at most 1.0, 1.6 and 2.5 s after a leader was paused"; the ledger's published failover, on which promise 2 rests.

**Cause.** `startCopy` (replication/copy.go) leaves Raft, and `stepRaft` then drops every request for a vote. A silent source is given up only after `copyTicks`, which is 3 s.

**The fix.** A replica that has merely fallen behind gives up its copy when its source has been silent for as long as a follower waits for a leader,
and another replica asks for its pre-vote (`Group.watchSource`). Both signs are needed, or a slow part, or a peer that is cut off from the leader,
could interrupt every copy. The new leader's first commit still waits until this replica has copied what it lacks: until then no live majority has the log.

**What it costs.** Nothing that was measured.

**The tests.** The test failed as above, and passes on its five seeds.
