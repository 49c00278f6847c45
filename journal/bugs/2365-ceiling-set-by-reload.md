# 2365. A connector passes its ceiling

- State: open
- Class: E
- Takes: a reload, or a takeover while a ledger is paused
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F65, on the unchanged programs of 4ac16274. A connector passes its ceiling.

**What was tried.** No fix has been tried yet.
