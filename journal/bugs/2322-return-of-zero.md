# 2322. A return of 0 sends the whole payment back

- State: open
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F22, on the unchanged programs of 4ac16274. A return of 0 sends the whole payment back.

**What was tried.** No fix has been tried yet.
