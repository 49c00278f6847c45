# 3540. A slow clock on the machine that restores a ledger ends its lost window too early

- State: fixed
- Class: A
- Takes: a restore on a machine whose clock is minutes slow, and either a waiver or a clock that is over an hour slow
- Found by: a review
- Tests: `TestASlowClockAtARestoreDoesNotEndTheLostWindowEarly`

**How it showed.** It was found in the search for others of [3402](3402-slow-leader-clock-refuses-orders.md)'s kind. With that clock two hours slow, a lost order's key looked newer than the restore, so after a waiver it paid again.
Its payment also fell outside the window, so its hop could not have been put back. It was shown with three replicas in one process.

**Cause.** `relay ledger restore` runs offline, and took the end of the lost window from its own machine's clock. Every rule allows that clock 10 s.

**The fix.** Before a restored ledger first serves, its leader logs the time that most of the replicas have reached. If that is over 10 s after the window's end, the same entry prolongs the window. Nobody has been told of the era by then.

Our first form logged nothing unless it prolonged. `TestNoLossGoesUndeclaredAndThereIsAlwaysAWayOut` then failed: disks that went back to an undated era prolonged it later, and so declared a loss that no operator had.

**Cost.** One entry after each restore. A ledger that is started long after its restore has a longer window, so after a waiver it takes new keys later. A lone replica has only the one clock, for the restore and after it.
