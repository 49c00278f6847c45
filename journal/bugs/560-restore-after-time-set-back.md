# 560. A second restore gives the same cursors out again, if the time in the backup is ahead

- State: fixed
- Class: B
- Takes: an operator's act, after a wrong clock
- Found by: a developer of the ledger
- Tests: `TestASecondRestoreSkipsFurtherThoughTheLogsTimeIsAhead`

**How it showed.** A lone replica's time was set back with `--clock-is-right`, and a backup that was made just afterwards was restored twice. New payments had the cursors of lost ones, and the same time, so nothing could tell the two apart. It showed in a unit test.

**Cause.** [A restore](398-restore-with-no-witness.md) moved the cursor up to the log's time. That stands still while it is ahead of the clock, as it is for two hours after `--clock-is-right`.
And if an earlier restore was made while the clock was wrong, the backup's cursor was already beyond the time, so nothing was skipped.

**The fix.** A lone replica skips by its own clock, once it believes that, and makes a checkpoint before it leads (`Book.SkipByClock`). A cursor that is already beyond the clock moves on by a 256th of the time in microseconds.

**What it costs.** One checkpoint after a lone replica's restore. No format changes. In the second case, two restores of one backup are kept apart only if the ledger averaged under 3,900 changes a second between them.

**The tests.** The test has both cases, with a power cut after each restore, and both fail without the fix. It was not run on real processes.

**What is left.** See [bug 561](561-restore-by-a-wrong-clock.md).
