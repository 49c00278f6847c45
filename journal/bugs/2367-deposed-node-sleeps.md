# 2367. A takeover takes 12 s

- State: open
- Class: E
- Takes: five short hangs before it
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F67, on the unchanged programs of 4ac16274. A takeover takes 12 s.

**What was tried.** No fix has been tried yet.
