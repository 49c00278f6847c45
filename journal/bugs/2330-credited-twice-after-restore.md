# 2330. A repeated lost order credits a pooled receiver twice

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F30, on the unchanged programs of 4ac16274. A repeated lost order credits a pooled receiver twice.

**What was tried.** No fix has been tried yet.
