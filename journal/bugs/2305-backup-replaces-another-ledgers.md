# 2305. `relay ledger backup` destroys another ledger's backup, and exits 0

- State: fixed
- Class: A
- Takes: the wrong folder, for a restored ledger
- Found by: an independent trial
- Tests: `TestARestoredLedgerDoesNotReplaceAnotherLedgersBackup`, `TestABackupThatHasLostItsHeadIsReplacedOnlyByABetterOne`

**How it showed.** This is finding F5, on the unchanged programs of 4ac16274. A ledger that had been restored was backed up into another ledger's folder by a slip. The command exited with 0, and the other ledger could not be restored.

**Cause.** The only guard was that the replica must have the last backup's head, or have declared its loss. A restore declares the loss of any unknown era's head by its time alone.

**The fix.** Unless the replica knows the last backup's era, the digest of the ledger's name and settings in that backup's superblock must be its own. That needs no new field, so it guards older backups too.
The same guard was off altogether if `backup-head` was missing, and a damaged one failed every later backup. Now the last backup itself is opened to find its head.

**Cost.** A folder whose backup can show neither its head nor its ledger is refused, and the operator names a new one.
