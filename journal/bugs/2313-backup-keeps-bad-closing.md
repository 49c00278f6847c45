# 2313. A notary's backup says "up to date" while a closing in it is damaged or missing

- State: fixed
- Class: B
- Takes: a fault of the backup's disk
- Found by: an independent trial
- Tests: `TestABackupMendsWhatItsDiskHasLostOrDamaged`

**How it showed.** This is finding F13, on the unchanged programs of 4ac16274. Forty backups exited with 0 and kept a closing with a bad bit. One that was deleted was not copied again by a running `--every`.

**Cause.** The mirror went by a file's name, and never looked behind the point that it had once reached. Seats' files were treated alike.

**The fix.** Each pass lists both sides, reads the copies that it has, and replaces those that are damaged, with a warning. It says "up to date" only of what it has read.

**Cost.** A single run now reads the whole backup. With `--every` it reads 2 MB a second, by turns. Neither was timed.
