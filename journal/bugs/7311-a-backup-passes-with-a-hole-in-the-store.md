# 7311. A backup to a store passes though the store lacks some of its history

- State: fixed
- Class: A
- Takes: a backup of a replica that is back from a lost disk, and then the loss of all machines
- Found by: an independent trial
- Tests: `TestABackupDoesNotCountWhileOnlyOtherReplicasHaveItsHistory`, `TestABackupDoesNotCountWhileTheStoreHasLostAVolume`, `TestVolumesThatWereMovedAwayHoldUpNoBackup`

**How it showed.** The replica that uploads lost its disk, and the others kept their volumes until their turn. It came back and was backed up while it was still fetching those. After a restore from the store alone, 14 of 301 sampled payments from before the backup were `archived` for good.

**Cause.** The backup sent the volumes in its own replica's folder, and took that to be all that had left the replica.

**The fix.** The backup takes the eras and the first cursor from its checked copy. The store must have a sealed volume for each earlier cursor that the replica has never had, and must still list all that the replica has seen there. Otherwise no manifest is written, and the earlier backups stay.

We turned down two other rules. To require every cursor would refuse all backups of a ledger whose oldest volumes are on tape. To read every stored seal would make a backup slower with each year, and the replica already watches over those. That proved too little: see 7136.

**Cost.** Such a replica cannot be backed up to a store until it has fetched what the store lacks. After a loss in the store, backups are refused until the operator brings that part back or removes `.stored`. Each backup lists the archive once more.

**Why it was missed.** The test of a restore from the store backs up a replica that has all its volumes. The simulator, `lab/life` and `lab/check` use no store, and the audit sees only what is served.
