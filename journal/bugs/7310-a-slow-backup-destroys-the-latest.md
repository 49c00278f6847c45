# 7310. A slow backup to a store destroys both of the backups that the store keeps, and exits 0

- State: fixed
- Class: A
- Takes: two replicas that back up to one URL, one of them slowly
- Found by: an independent trial
- Tests: `TestABackupThatOthersHaveOvertakenLeavesThemWhole`

**How it showed.** One run was paused while another replica made three. It then went on and succeeded, and `verify` and `restore` failed, even with `--accept-damage`.

**Cause.** A run writes manifest N only if there is none, and took that success to mean that nobody had made a backup meanwhile. But the other's N had been pruned by then. The slow run then deleted every object up to N that its own manifest did not name, and backups N+1 and N+2 rested on those.

**The fix.** Having written its manifest, a run lists them. The latest is never pruned, so if none follows, the number was truly free. Otherwise it gives up and deletes nothing, and the next run prunes its manifest.
A pause after that look does no harm, since later backups keep only objects that this one names.

**Cost.** One more listing. A run that was in time, and is followed at once by a whole other backup, says that it was given up.

**Why our checks missed it.** The tests of stores made one backup at a time.
