# 7136. A backup passes though the store has lost every object of a volume

- State: fixed
- Class: E
- Takes: a store that goes on listing a folder whose objects were deleted
- Found by: an independent trial
- Tests: `TestABackupDoesNotCountWhileAListedVolumeLacksItsFiles`

**How it showed.** Every object of one volume was deleted from SeaweedFS. The next backup passed, and statements got `archived`.

**Cause.** The fix of 7311 counted a volume that the replica had once seen by its folder's name alone. A volume that had lost only some of its files passed in the same way, on any store, until the replica's scrub came to it.

**The fix.** A backup reads each stored volume's seal, and looks whether the files that it names are there. It does not read those, which remains the scrub's job. We turned down relying on the replica's own alarms, since they can come hours after the loss.

**Cost.** Each backup makes a listing and a read for every stored volume, for 16 volumes at a time. So it takes longer as the archive grows, which the fix of 7311 had avoided. We have not measured that on a large archive.
