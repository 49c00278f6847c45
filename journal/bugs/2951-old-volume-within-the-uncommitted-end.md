# 2951. After a restore, a statement has a transfer that was given up if only the newer volume is moved away

- State: fixed
- Class: B
- Takes: a restore from a cut-off leader's copy that is older than the horizon, an old volume that ends within its uncommitted end, and the newer volume's absence
- Found by: a review
- Tests: `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndThatIsLongerThanIt`, `TestAVolumeThatIsMadeAgainAfterARestoreNamesTheNewEra`

**How it showed.** It remains of [2916](2916-old-volumes-cover-a-backups-tail.md). The history has a transfer that the restore gave up, in place of one that it kept. It was not shown on separate processes.

**Cause.** A volume from before the restore that ends between the era's `Kept` and `Last` may be of either history. It gives way only to a newer volume that is present.

**The fix.** Such a volume counts only up to `Kept`, unless the lost window may have been widened. The backup had all the rest in its log, so the restored ledger seals that anew. Without the newer volume, a read gets `archived`, and the replica fetches it from a peer.
We had thought that this needed a new field in the era. But a window is widened only to the boundary between two leaders' reigns, and the book keeps those. So a `Kept` within a reign is where the backup's committed entries ended.

The new volume may have the same name as an old one, if that end was committed after all. The old one used to stay, and would now be disbelieved for good. It is therefore set aside, with the suffix `.resealed`.

**What is left.** A widened window, and a seal that names no history, are [bug 3240](3240-old-volume-in-a-widened-window.md).

**Cost.** No format changed. An old volume no longer stands in for a newer one that was moved away, even where the two agree. A restore may leave a second copy of a volume in the archive.
