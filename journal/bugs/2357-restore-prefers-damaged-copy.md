# 2357. A restore takes a damaged copy over a sound one and exits 0, and the ledger dies

- State: open
- Class: D
- Takes: one damaged copy
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F57, on the unchanged programs of 4ac16274. A restore takes a damaged copy over a sound one and exits 0, and the ledger dies.

**What was tried.** No fix has been tried yet.
