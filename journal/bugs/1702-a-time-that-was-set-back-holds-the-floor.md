# 1702. After a lone replica's time has been set back, it archives nothing more until the wrong time has come

- State: open
- Class: D
- Takes: a lone replica whose log took a time far ahead, and an operator who set it back
- Found by: reading, while the horizon was built
- Tests: `TestALoneReplicaArchivesAfterItsTimeIsSetBack`, `TestALoneReplicaWhoseTimeIsSetBackSaysUntilWhenItsFloorWaits`

**How it shows.** The floor stands still, and the data folder grows as it did before there was a horizon. No answer is wrong.
If the wrong time lasted for a whole horizon, the floor has reached it too, and every UUIDv7 is `too_old` until then.

**Cause.** Keys of the wrong time may have paid, and have no digests. They must stay at hand until the floor's time has passed them.

**A way to fix it,** not tried. Setting the time back could add a digest for each such key, and then lower the marks.

Digests alone would not do for connectors' slots of the wrong time, which have none, and rest on the floor waiting for their deadlines.

To lower the marks only as far as the keys and deadlines allow would not do alone either. A reading skips the archive if its period is later than the floor's time, so a statement would silently lack the records that bear the wrong date.

A second design was also only read through. The book could keep the wrong time's records in its checkpoint until that time has come, and let the floor pass them. Slots would then be decided as they are now. It needs a new stored row, has no bound on its memory, and does not help once the floor has reached the wrong time.

A fix therefore needs a new format, in which the floor and each volume have two spans of time.

**The fix to build first.** The archive needs two spans of time, but the disk's growth does not. Volumes could be cut by cursor as usual while the floor's *time* stands still, if the keys and slots of the wrong time stayed at hand in an index of their own. Their number is fixed at the moment of setting back, so that is bounded.
A reading by period would have to look in every volume whose own first and last times overlap it. This is by reasoning only, and changes what keeps a key from paying twice, so it needs the horizon's model first.

**Why it is still open, and is no limit.** With what is stored today, each other course does harm. To let the cursor pass those records while the floor's time stays true lets their keys pay again. To raise the floor's time to theirs refuses every UUIDv7 and every connector's slot until then.
But the designs above are possible, so waiting is not the only safe course, and no command ends it. A restore from before the leap is no way out: keys of the wrong time would count as provably new.
We built none of them. Each changes the rule that keeps a key from paying twice, the digests' log and the archive's reading by period together, and the simulator never sets a time back. The fault that they would cure costs only disk.

**The alarm.** It used to be silent until the disk's forecast fired. The status now has the date as `floor_waits_until`, `RelayLedgerFloorWaits` opens a ticket, and the guide says to size the disk for that long.
