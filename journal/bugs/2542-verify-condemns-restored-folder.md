# 2542. After a restore, `ledger verify` calls sound folders and backups damaged

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestARestoredFolderAndItsBackupsAreSound`

**How it showed.** After a restore from a backup, the command exited with 1 for the replica's data folder, and for each later backup of it.

**Cause.** Since the fix of [2347](2347-verify-passes-dead-backup.md), `backup-head` has a checksum of every file. A restore copied it into the data folder, and the next backup listed that stale copy among its own files.

**The fix.** Whatever opens a replica's folder first removes that file, since it is about to change the rest. To skip it only in a restore would have missed folders that are restored already, or were copied by hand.

**Cost.** None that we know of.
