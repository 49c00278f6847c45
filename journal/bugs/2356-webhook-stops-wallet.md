# 2356. A wallet that is given its first `[webhook]` exits at every start

- State: open
- Class: D
- Takes: an old volume was moved away
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F56, on the unchanged programs of 4ac16274. A wallet that is given its first `[webhook]` exits at every start.

**What was tried.** No fix has been tried yet.
