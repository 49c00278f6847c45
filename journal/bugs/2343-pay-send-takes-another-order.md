# 2343. `relay pay --send 500` exits 0 and `paid` for another order, of 5.00

- State: open
- Class: B
- Takes: a reused key
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F43, on the unchanged programs of 4ac16274. `relay pay --send 500` exits 0 and `paid` for another order, of 5.00.

**What was tried.** No fix has been tried yet.
