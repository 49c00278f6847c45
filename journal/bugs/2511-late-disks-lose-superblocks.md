# 2511. Replicas that start before their disks are mounted write over those disks' superblocks

- State: fixed
- Class: D
- Takes: a late mount on a majority of the machines
- Found by: an independent trial
- Tests: `TestDisksThatArriveAfterThreeReplicasHaveStartedKeepTheirSuperblocks`

**How it showed.** Three replicas started before their disks were in place, and the disks then arrived. After a restart the ledger stayed down with three whole logs, and only a restore helped.

**Cause.** Each empty process saved its superblock by its path, over the real one.

**The fix.** A running replica first checks that the file there is the one that it last wrote, and otherwise exits.

**Cost.** One small read at each write of the superblock.
