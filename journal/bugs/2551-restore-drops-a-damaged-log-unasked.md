# 2551. One bad bit in the log makes a restore give up the entries after it, and exit with 0

- State: open
- Class: A
- Takes: a restore, and one bad bit in the log of the best copy
- Found by: an independent trial
- Tests: `TestARestoreDoesNotGiveUpEntriesUnaskedForABadBitInTheirLog`

**How it shows.** It is what remains of [2541](2541-restore-drops-damaged-longest-log.md). The only replica left had one bad bit, 40 bytes into the log file in use. A restore kept 36 of 46 confirmed changes, though the rest of the file was untouched. It did the same with the file gone.
The new era declares the lost time, as every restore does. But the copy is not called damaged, so the operator does not learn that more could have been saved.

**Cause.** A restore removes the file `synced` from its working copy, with or without `--accept-damage`. Damage then passes for a torn write at the log's end.

**A way to fix it,** not tried. Open the copy with that file first, and treat a log that falls short of it like any other damage: name it, and change nothing without the flag.
