# 3240. After a restore with a widened window, a statement has a transfer that was given up if only the newer volume is moved away

- State: open
- Class: B
- Takes: all that bug 2951 took, and either a lost window that was widened or an old volume from before format 4.2
- Found by: a review
- Tests: `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndInAWidenedWindow`

**How it shows.** It remains of [2951](2951-old-volume-within-the-uncommitted-end.md). The history has a transfer that the restore gave up, in place of one that it kept. The test restores with `--lost-since`. The case of an earlier format was found by reading, and neither was shown on separate processes.

**Cause.** A widened window moves the era's `Kept` back over true history, which only old volumes have, so those are still believed. The same goes for any `Kept` that lies between two reigns, or before all that the book still keeps, since it may have been widened.
A seal from before format 4.2 does not say whether it was made before the restore.

**What was tried.** The fix of 2951 covers the other cases. To apply it here would hide true history for good.

**What a fix needs.** The era would have to record where the backup's committed entries ended, which changes a stored format. That would not help with earlier seals.
