# 2541. One bad bit makes a restore give up the longest log, and exit with 0

- State: fixed
- Class: A
- Takes: a restore, and one bad bit in the best copy
- Found by: an independent trial
- Tests: `TestARestoreDoesNotGiveUpALongerLogForItsDamage`, `TestARestoreMendsTheLongestLogFromAnOlderBackup`, `TestARestoreDoesNotGiveUpALongerLogThatDoesNotOpen`

**How it showed.** The only replica left had a bad bit in an old segment. A restore took an older backup, and ten confirmed issues were gone. A second with `--accept-damage` preferred the new era. With no backup, the command advised `--from-nothing`.

**Cause.** The fix of [2357](2357-restore-prefers-damaged-copy.md) left damaged copies out before it compared them. We had taken the flag for a remedy, but the choice cannot be undone.

**The fix.** Every copy that opens is compared, and a sound one wins a tie. A damaged segment of the best is replaced from any copy that has it with the same digest. If damage is left, the restore changes nothing, even with `--from-nothing`. It names the file and the three choices: to replace that, to accept the damage, or to move the copy away.
A copy that is too damaged to open was passed over in the same way, as one byte cut from a segment or a table showed. Nothing says how far it goes, so it now stops the restore until it is mended or left out.
If the log itself is damaged, a restore still takes as much of it as is sound, and declares the loss of the rest. It does so unasked, which is [bug 2551](2551-restore-drops-a-damaged-log-unasked.md).

**What failed.** At first it only refused. With `--accept-damage` the log was then kept, but the ledger of three replicas did not serve, as in 2357. That still happens if no copy has the segment: see [bug 2550](2550-accepted-damage-keeps-replicas-out.md).

**Cost.** A restore that refuses takes a second command. That now also holds for a copy with the file `corrupt`, which 4ac16274 passed over.
