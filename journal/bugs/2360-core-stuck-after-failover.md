# 2360. The bank's core does not follow a failover from a hung PostgreSQL primary

- State: open
- Class: D
- Takes: a hung primary
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F60, on the unchanged programs of 4ac16274. The bank's core does not follow a failover from a hung PostgreSQL primary.

**What was tried.** No fix has been tried yet.
