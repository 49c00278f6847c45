# 21. If the leader's disk hangs, the ledger commits nothing and never fails over, and still reports ready

- State: open
- Class: D
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestOneHungDiskDoesNotStopTheLedger`

**Seen at ccfae1d** (unit test): "a claim sent five minutes before its expiry has no answer after ten; the replica with the hung disk still leads: true, and its readiness check gives: <nil>", with 3 and with 5 replicas; 1 of 1 runs failed (deterministic); 0.3 s.

**How it shows.** The leader's sync neither ends nor fails. The other replicas are well, and are a majority. No command is answered, so a connector that has paid elsewhere cannot claim before the expiry, and loses the money.

**Promise broken.** promises.md 6, which needs only "a majority of each ledger's replicas"; the ledger's published failover; and so promise 2.

**Cause.** `mayPropose` (leader.go) and `stepRaft` (replication/raft.go) wait for the leader's own sync, but `sendRaft` sends heartbeats regardless. So no follower stands. Nothing times a sync, and `Unready` does not look at one.

**A way to fix it.** A leader whose sync is overdue falls silent, as `deaf` (election.go) already has it do, and reports unready. Tried with 10 s: this test and internal/ledger's own pass. But 10 s is beyond a connector's gap. Take the limit from the published bounds, and apply it only when the followers have synced that entry, or evenly slow disks will unseat every leader.
