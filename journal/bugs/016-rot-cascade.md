# 16. One bad bit in old history on each replica makes all three discard their disks and serve from genesis

- State: open
- Class: A
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestOneBadBitOnEachReplicaDoesNotStartTheLedgerAgainFromGenesis`

**Seen at ccfae1d** (unit test): "after 3 stops the ledger serves again, with 0 of the 201 transfers that it had confirmed"; 1 of 1 runs failed (deterministic); 0.2 s.

**How it shows.** Each replica has one flipped bit, in a different old record. An audit makes one find its own, so it stops, and is restarted empty. Its copying makes the next read all its history, and do the same. In the end three empty replicas serve a new ledger.

**Promise broken.** promises.md 3 assumes that only a minority lose their disks. But here the ledger itself discards three good logs and three good sets of balances, and nothing waits for the operator.

**Cause.** `Replica.load` calls `setAside` for any corruption, and keeps no memory of having had a log. `concludeSurvey` (replication/restart.go) takes "everyone is empty" for a first start. A second `setAside` would also delete the earlier `replica.corrupt/`.

**A way to fix it.** Have `setAside` leave the old log's term and end behind, and never rejoin with a worse log. A cruder form was tried (with `replica.corrupt/` present, never rejoin if all are empty): this test and internal/ledger's own pass. The ledger then waits, so the operator needs a documented way to put a disk back.
