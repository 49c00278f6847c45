# 2305. `relay ledger backup` destroys another ledger's backup, and exits 0

- State: open
- Class: A
- Takes: the wrong folder, for a restored ledger
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F5, on the unchanged programs of 4ac16274. `relay ledger backup` destroys another ledger's backup, and exits 0.

**What was tried.** No fix has been tried yet.
