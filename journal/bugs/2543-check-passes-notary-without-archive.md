# 2543. `relay check` passes a notary that cannot start without its archive's folder

- State: fixed
- Class: B
- Takes: an upgrade, with `archive` set
- Found by: an independent trial
- Tests: `TestCheckRefusesANotaryWithoutItsArchive`

**How it showed.** The command said ok, and the notary then exited at each start.

**Cause.** The fix of [2327](2327-notary-archive-disk-lost.md) made a start need the folder, and did not add that to the check.

**The fix.** The check lists the closings, as a start does. Neither makes the folder, which would hide a disk that is not mounted.

**Cost.** None.
