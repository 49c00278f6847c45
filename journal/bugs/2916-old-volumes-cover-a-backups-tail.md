# 2916. After a restore, a statement has a transfer that was given up in place of one that was kept

- State: fixed
- Class: B
- Takes: a restore from a copy of a leader that was cut off, which is older than the horizon
- Found by: an independent trial
- Tests: `TestAnOldVolumeDoesNotSpeakForTheUncommittedEndOfABackup`

**How it showed.** A leader was cut off with a deposit of 100 at the end of its log, and was backed up. The others confirmed one of 7,001, and archived it. The ledger was restored from that backup, and the archives stayed.
The balance had the 100. Once that was beyond the horizon, one replica's statements had the 7,001 in its place, or neither, each time that it led. No status showed a fault.

**Cause.** A restore keeps the entries that were never committed, but the abandoned history has other records at those cursors. `clip` believes old volumes up to the era's `Last`, though the two histories agree only up to `Kept`. Of two volumes with a cursor, the one that begins first is read.

**The fix.** A volume that runs on into the lost cursors counts only up to `Kept`. One that ends before them may be of either history, so a seal now names the last restore, and such a volume gives way to one that was sealed since.
We first meant to disbelieve every earlier volume beyond `Kept`. But `--lost-since` moves that back over true history, which only those volumes have.

**What is left.** An old volume that ends within those cursors is [bug 2951](2951-old-volume-within-the-uncommitted-end.md).

**Cost.** A seal's subject has the era, in format 4.2. A listing reads the seals of the volumes at each restore's edge.
