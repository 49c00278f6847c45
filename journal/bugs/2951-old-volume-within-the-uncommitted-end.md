# 2951. After a restore, a statement has a transfer that was given up if only the newer volume is moved away

- State: open
- Class: B
- Takes: a restore from a cut-off leader's copy that is older than the horizon, an old volume that ends within its uncommitted end, and the newer volume's absence
- Found by: a review
- Tests: `TestAnOldVolumeDoesNotSpeakForAnUncommittedEndThatIsLongerThanIt`

**How it shows.** It remains of [2916](2916-old-volumes-cover-a-backups-tail.md). The history has a transfer that the restore gave up, in place of one that it kept. It was not shown on separate processes.

**Cause.** A volume from before the restore that ends between the era's `Kept` and `Last` may be of either history. It gives way only to a newer volume that is present.

**What a fix needs.** To disbelieve all such volumes would hide true history, since `--lost-since` moves `Kept` back over it. The era would have to record where the backup's committed entries ended, which changes a format that every member reads. There was no time to try that.
