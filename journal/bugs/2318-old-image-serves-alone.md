# 2318. One old disk of three leads alone, loses a confirmed transfer, and halts the two sound replicas

- State: open
- Class: A
- Takes: a ledger that grew from one replica, and a pause
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F18, on the unchanged programs of 4ac16274. One old disk of three leads alone, loses a confirmed transfer, and halts the two sound replicas.

**What was tried.** No fix has been tried yet.
