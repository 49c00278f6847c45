# 7137. A statement can take minutes after a restore, if the archive has many small volumes in a store

- State: open
- Class: E
- Family: overload
- Takes: an archive in a store, a short horizon, and a restore
- Found by: an independent trial
- Tests: `TestAnOldSlotIsNotSoughtInEveryVolumeOfTheHoursBeforeIt`

**How it showed.** Three replicas had a horizon of 4 s, and were twice restored from their store, which by then had some 120 volumes. A statement of some 700 rows had no end after 75 s, in three runs of three. One of 400 rows, after the first restore, took 2 to 3 s.

**Cause,** in part. A dump of the leader during such a statement had its job for the archive in `Reader.findOn`. It was searching for one slot, from a time three hours earlier, in one of the first volumes. A slot's record may be as much as `settled.LockLead` older than its deadline, so each such search opens every volume of those hours. In the test, one search makes 322 requests of a store with 104 volumes.

This is the search of 4561, which is about the volumes after the deadline. We have not traced how many slots the statement asks for, whether they are empty, or why the second restore makes it so much slower.

**Ways to fix it,** not tried. A search could begin at the deadline and go outward. It could pass over the volumes that the guides show not to have its account, which would serve 4561 too.
