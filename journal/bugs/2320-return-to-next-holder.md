# 2320. A return pays the next holder of the sender's closed account

- State: open
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F20, on the unchanged programs of 4ac16274. A return pays the next holder of the sender's closed account.

**What was tried.** No fix has been tried yet.
