# 2535. One failed write has a restore pass over the replica's own, longer log

- State: fixed
- Class: A
- Takes: one failed write during a restore
- Found by: an independent trial
- Tests: `TestARestoreThatCannotWriteACopyDoesNotPassOverIt`

**How it showed.** On 4ac16274, one write failed while a restore copied the replica's own folder. It printed that sound, longer log as unusable, restored an old backup and exited with 0. A confirmed issue was gone.

**Cause.** Any error with the replica's own folder was taken for a fault of that folder, even one of the place that it was being copied to.

**The fix.** That of [2369](2369-restore-stops-at-unusable-copy.md): only damage is passed over, and an error of the disk ends the command.
