# 2357. A restore takes a damaged copy over a sound one and exits 0, and the ledger dies

- State: fixed
- Class: D
- Takes: one damaged copy
- Found by: an independent trial
- Tests: `TestARestorePassesOverCopiesThatAreDamagedOrEmpty`

**How it showed.** This is finding F57, on the unchanged programs of 4ac16274. Of two backups that went equally far, a restore chose the one with a bad bit in a closed segment. It exited with 0, and the ledger stopped at once as corrupt.

**Cause.** It only opened each copy. See [2347](2347-verify-passes-dead-backup.md).

**The fix.** Each copy must pass the check that a backup makes.
That alone would have left an operator whose longest or only copy has one bad bit of old history with less than before. So `--accept-damage` allows a copy that opens, and a sound one still wins a tie. It replaces the guide's step of removing the file `corrupt`.
Without the flag, this fix passed over even the longest copy, which was [bug 2541](2541-restore-drops-damaged-longest-log.md).

**Cost.** A restore reads each copy once more. We did not time that.
