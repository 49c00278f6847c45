# 2337. The console says "Done." for a freeze or a withdrawal that it dropped

- State: open
- Class: B
- Takes: another ledger is slow
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F37, on the unchanged programs of 4ac16274. The console says "Done." for a freeze or a withdrawal that it dropped.

**What was tried.** No fix has been tried yet.
