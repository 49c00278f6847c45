# 21. If the leader's disk hangs, the ledger commits nothing and never fails over, and still reports ready

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOneHungDiskDoesNotStopTheLedger`, `TestALeaderWithAHungDiskIsReplacedWithinTheFailover`, `TestSlowDisksUnseatNoLeaderThatCannotBeBettered`

**Seen at ccfae1d** (unit test): "a claim sent five minutes before its expiry has no answer after ten; the replica with the hung disk still leads: true, and its readiness check gives: <nil>", with 3 and with 5 replicas; 1 of 1 runs failed (deterministic); 0.3 s.

**How it showed.** The leader's sync neither ends nor fails. The other replicas are well, and are a majority. No command is answered, so a connector that has paid elsewhere cannot claim before the expiry, and loses the money.

**Promise broken.** promises.md 6, which needs only "a majority of each ledger's replicas"; the ledger's published failover; and so promise 2.

**Cause.** `mayPropose` (leader.go) and `stepRaft` (replication/raft.go) wait for the leader's own sync, but `sendRaft` sends heartbeats regardless. So no follower stands. Nothing times a sync, and `Unready` does not look at one.

**The fix.** A leader falls silent, as a deaf one does, when its own disk is all that holds the ledger up (`Group.stuck`). That is so when enough followers
to be a majority without it have synced its whole log, and it has since waited for 500 ms or the published commit bound, plus as long as they took.
Evenly slow disks therefore unseat nobody, and nor does a slow disk when the others could not elect a leader. Any replica whose sync has lasted 5 s says that it is not ready.

**What it costs.** A leader whose disk stalls for over a second, while its followers' do not, is replaced where it used to carry on.

**The tests.** The first failed as above, and passes. The second holds the next commit to the published 1.5 s, and checks the readiness.
The third guards the other side, with syncs of 2 to 4 s on every replica.
