# 2550. After a restore that accepts a damaged segment, a ledger of three replicas does not serve

- State: open
- Class: D
- Takes: a restore, and one bad bit in a segment that no other copy has
- Found by: a review
- Tests: `TestThreeReplicasServeAfterARestoreThatAcceptsDamage`

**How it shows.** It is what remains of [2541](2541-restore-drops-damaged-longest-log.md). With `--accept-damage` the restore keeps the longest log, but the ledger does not come up. The test first restores the same ledger with no bad bit, and that serves.

**Cause,** by reading. The other replicas start empty and must copy the restored one, which stops when it reads the damaged part.

**The way out** is to restore from an older, sound backup, which gives up what only the damaged copy has.

**A way to fix it,** not tried. The restore could declare the damaged block's records lost, so that a copy goes round them and only a read of those is refused.
