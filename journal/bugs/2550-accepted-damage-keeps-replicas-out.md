# 2550. After a restore that accepts an old damaged segment, a ledger of three replicas does not serve

- State: fixed
- Class: D
- Takes: a restore, and one bad bit in a segment that no other copy has
- Found by: a review
- Tests: `TestThreeReplicasServeAfterARestoreThatAcceptsDamage`, `TestARestoreRefusesDamageThatNoOtherReplicaCouldCopy`

**How it showed.** It was what remained of [2541](2541-restore-drops-damaged-longest-log.md). With `--accept-damage` the restore kept the longest log and exited with 0, but the ledger never came up.

**Cause.** The other replicas start empty and must copy the restored one, which stopped when it read the damaged part.

**The fix.** If the segment is beyond the horizon, a restored replica now lends a copy that goes round it, as a lone one does, and the ledger serves.
Otherwise the restore finds that no copy could be made, changes nothing, and names the choices: mend the file, or use an older backup.

We first meant to go round any damage. But within the horizon a record is all that keeps its key from paying again. To raise the floor over it would be safe, but reconciling then could not read the hops that it needs.

**Cost.** Such a restore reads the copy once more. On real processes the restored replica stops as corrupt once the others have copied it, and needs a restart.

**What is left.** Only damage beyond the horizon is fixed. The case that first showed this bug had recent damage, and is open as [2793](2793-recent-damage-cannot-be-accepted.md).
