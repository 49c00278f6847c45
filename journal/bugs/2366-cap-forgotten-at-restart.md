# 2366. A connector passes its universal share

- State: open
- Class: E
- Takes: a takeover while a ledger is paused
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F66, on the unchanged programs of 4ac16274. A connector passes its universal share.

**What was tried.** No fix has been tried yet.
