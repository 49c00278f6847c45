# 313. A machine that was cut off while its replica was starting deposes its successor when it is back in touch

- State: open
- Class: E
- Family: faults
- Takes: an operator's act
- Found by: a developer of the ledger
- Tests: `TestAReplicaThatWasCutOffWhileStartingDoesNotDeposeItsSuccessor`

**How it shows.** A/0 is cut off while it starts, and is started elsewhere, though the old process is still running. When the cut ends, the old one takes the replica's place, and the successor says "started again elsewhere". A freeze of under a second comes to the same.
Nothing is lost, since the old process surveys all its peers. If the operator then stops it, the ledger has no replica to spare until the successor is restarted. This is what is left of [bug 284](284-starting-twin.md).

**Cause.** The old process has noticed no pause, so it surveys as any start does, and a start must be able to replace a process that is still running.

**A way to fix it.** Not tried. Every start could first ask all its peers, as one that was paused does, and give way to a live process that they first heard of after it began. That adds a round to every start, and changes what a peer knows when an operator vouches.
