# 2793. A ledger cannot go on from its longest log if a recent segment of that copy is damaged

- State: open
- Class: D
- Takes: a restore, and one bad bit within the horizon, in a segment that no other copy has
- Found by: an independent trial
- Tests: `TestThreeReplicasServeAfterARestoreThatAcceptsRecentDamage`

**How it shows.** This is the first case of [2550](2550-accepted-damage-keeps-replicas-out.md), and the test is the one that it first had. With several replicas the restore refuses, even with `--accept-damage`. With one it exits with 0, and the replica stops as soon as it reads that part, which took seconds in the trial.
The operator must mend the file, or use an older backup and so give up more.

**Cause.** Within the horizon, a record is all that keeps its key from paying again.

**What failed.** The refusal advised going on with one replica for a horizon. Nobody had tried that, and it does not work, so the advice is gone.

**A way to fix it,** not built. The restore could raise the floor over the damage. Reconciling would then have to do without those hops.

On a second reading, that does harm of its own. A copy has no history before a part that it goes round, so the other replicas would lack up to a horizon of sound records, and the restored one stops as corrupt before it need have archived them.
A fix needs a new feature: a block that stands for lost records, which reads refuse and which keeps the slots in its index closed.
