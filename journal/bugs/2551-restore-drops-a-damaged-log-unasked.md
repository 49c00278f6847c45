# 2551. One bad bit in the log makes a restore give up the entries after it, and exit with 0

- State: fixed
- Class: A
- Takes: a restore, and one bad bit in the log of the best copy
- Found by: an independent trial
- Tests: `TestARestoreDoesNotGiveUpEntriesUnaskedForABadBitInTheirLog`

**How it showed.** It was what remained of [2541](2541-restore-drops-damaged-longest-log.md). The only replica left had one bad bit, 40 bytes into the log file in use. A restore kept 36 of 46 confirmed changes, and did the same with the file gone.
The new era declared the lost time, but the copy was not called damaged, so the operator did not look for a better one.

**Cause.** A restore removed the file `synced` from its working copy, with or without `--accept-damage`. Damage then passed for a torn write at the log's end.

**The fix.** A restore first reads each log against that file. If any falls short, it names the folder and changes nothing without the flag.
We first meant to treat this like other damage, which matters only in the best copy. But a log that is cut short looks older than it is, so an older backup would have won in silence.

**Cost.** A restore now also stops for such a copy when a sound one is as good, since it cannot know that. So it does for a folder that was copied file by file from a running replica.
