# 2313. A notary's backup says "up to date" while a closing in it is damaged or missing

- State: open
- Class: B
- Takes: a fault of the backup's disk
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F13, on the unchanged programs of 4ac16274. A notary's backup says "up to date" while a closing in it is damaged or missing.

**What was tried.** No fix has been tried yet.
