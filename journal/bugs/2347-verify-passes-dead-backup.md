# 2347. `ledger verify` says "all sound" of a backup that cannot be restored

- State: open
- Class: B
- Takes: one bad bit
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F47, on the unchanged programs of 4ac16274. `ledger verify` says "all sound" of a backup that cannot be restored.

**What was tried.** No fix has been tried yet.
