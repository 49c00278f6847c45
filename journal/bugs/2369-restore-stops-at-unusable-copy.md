# 2369. One empty or corrupt copy fails a whole restore

- State: open
- Class: E
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F69, on the unchanged programs of 4ac16274. One empty or corrupt copy fails a whole restore.

**What was tried.** No fix has been tried yet.
