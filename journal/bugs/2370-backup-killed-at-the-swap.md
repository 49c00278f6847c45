# 2370. A backup cannot be restored by its name

- State: fixed
- Class: E
- Takes: it is killed between two renames
- Found by: an independent trial
- Tests: `TestABackupIsFoundThoughTheNextWasKilledAtTheSwap`

**How it showed.** This is finding F70, on the unchanged programs of 4ac16274. A backup was killed between its two renames. `restore` and `verify` both rejected the folder, though the last backup was whole in `previous`.

**Cause.** Only the next backup knew where to look, and that needs the replica.

**The fix.** `backup.Find` says where the backup is, for all three commands. To swap the two folders in one step would remove the window, but not every file system can.
