# 2534. A disk from before the upgrade cannot start once a replica has been removed

- State: fixed
- Class: D
- Takes: an upgrade, a removal and an old disk
- Found by: an independent trial
- Tests: `TestAnOldDiskIsUpgradedThoughAReplicaHasSinceBeenRemoved`

**How it showed.** Three replicas of 701b10d5 were upgraded, and one was removed. Another came back on its sound disk from before the upgrade, and exited at each start with "the store is corrupt".

**Cause.** Format 3's digest of the settings covers the replicas' names, and the conversion tried only those that are listed today. Its error was then taken for damage.

**The fix.** It also tries the names in each entry that the data folder remembers, which on an old disk are those of its time. If none fits, the start says so, and no longer calls the store corrupt.
