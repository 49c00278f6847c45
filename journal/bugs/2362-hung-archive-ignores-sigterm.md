# 2362. A replica is still there 30 s after SIGTERM

- State: open
- Class: D
- Takes: a hung archive disk
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F62, on the unchanged programs of 4ac16274. A replica is still there 30 s after SIGTERM.

**What was tried.** No fix has been tried yet.
