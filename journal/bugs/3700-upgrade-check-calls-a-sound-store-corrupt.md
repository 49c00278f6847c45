# 3700. The upgrade's check calls a running replica's sound store corrupt

- State: fixed
- Class: B
- Takes: `relay check` of a busy replica of the earlier release, as the upgrade's second step says
- Found by: an independent trial
- Tests: `TestATableThatARunningReplicaRemovesIsNotTakenForDamage`

**How it showed.** On real processes, at 25 payments a second, one of some twenty checks said `the store is corrupt`, and offered `--upgrade-anyway`. The next one passed.
An operator who believed it would have wiped a sound replica, or skipped the drain.

**Cause.** The check opens a copy whose tables are symbolic links to the replica's own. A compaction removed some before the copy was opened.

**The fix.** If the reading fails, and a file that it had borrowed is gone from the replica's folder, the check begins again with a new copy. After twenty tries it says that the files keep changing. A file that was missing from the start is still damage.
Copying the tables would need room for the whole store, and hard links do not cross file systems.
