# 2368. Orders get `disk_full` though two replicas have room

- State: open
- Class: E
- Takes: the leader's disk is tight
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F68, on the unchanged programs of 4ac16274. Orders get `disk_full` though two replicas have room.

**What was tried.** No fix has been tried yet.
