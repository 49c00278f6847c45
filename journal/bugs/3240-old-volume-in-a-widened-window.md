# 3240. After a restore with a widened window, a statement has a transfer that was given up if only the newer volume is moved away

- State: fixed
- Class: B
- Takes: all that bug 2951 took, and either a lost window that was widened or an old volume from before format 4.2
- Found by: a review
- Tests: `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndInAWidenedWindow`, `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndAfterAnEarlierReleasesRestore`

**How it showed.** It remains of [2951](2951-old-volume-within-the-uncommitted-end.md). The history has a transfer that the restore gave up, in place of one that it kept. The test restores with `--lost-since`. The case of an earlier format was found by reading, and neither was shown on separate processes.

**Cause.** A widened window moves the era's `Kept` back over true history, which only old volumes have, so those are still believed. The same goes for any `Kept` that lies between two reigns, or before all that the book still keeps, since it may have been widened.
A seal from before format 4.2 does not say whether it was made before the restore.

**What was tried.** The fix of 2951 covers the other cases. To apply it here would hide true history for good.

**The fix.** In format 4.3 a restore records where the backup's committed entries ended, before it widens the window. A volume from before the restore always counts up to there, and no further. The guess from the leaders' reigns is deleted.

An earlier release's restore left no such record. A volume then counts beyond `Kept` only once it is [proven](../earlier-releases.md), as in [2950](2950-trials-archive-taken-over-before-the-upgrade.md): the restored history follows from it, or the operator vouches.
