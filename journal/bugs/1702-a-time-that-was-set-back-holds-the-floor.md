# 1702. After a lone replica's time has been set back, it archives nothing more until the wrong time has come

- State: open
- Class: D
- Takes: a lone replica whose log took a time far ahead, and an operator who set it back
- Found by: reading, while the horizon was built
- Tests: `TestALoneReplicaArchivesAfterItsTimeIsSetBack`

**How it shows.** The floor stands still, and the data folder grows as it did before there was a horizon. No answer is wrong.
If the wrong time lasted for a whole horizon, the floor has reached it too, and every UUIDv7 is `too_old` until then.

**Cause.** Keys of the wrong time may have paid, and have no digests. They must stay at hand until the floor's time has passed them.

**A way to fix it,** not tried. Setting the time back could add a digest for each such key, and then lower the marks.

Digests alone would not do for connectors' slots of the wrong time, which have none, and rest on the floor waiting for their deadlines.

To lower the marks only as far as the keys and deadlines allow would not do alone either. A reading skips the archive if its period is later than the floor's time, so a statement would silently lack the records that bear the wrong date.

A second design was also only read through. The book could keep the wrong time's records in its checkpoint until that time has come, and let the floor pass them. Slots would then be decided as they are now. It needs a new stored row, has no bound on its memory, and does not help once the floor has reached the wrong time.

A fix therefore needs a new format, in which the floor and each volume have two spans of time.
