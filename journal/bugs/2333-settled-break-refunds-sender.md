# 2333. `settle --all` gives a pooled sender its money back, and the payment stays paid

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F33, on the unchanged programs of 4ac16274. `settle --all` gives a pooled sender its money back, and the payment stays paid.

**What was tried.** No fix has been tried yet.
