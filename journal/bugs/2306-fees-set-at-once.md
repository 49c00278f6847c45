# 2306. Two `relay fees set` both succeed, and one is lost

- State: open
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F6, on the unchanged programs of 4ac16274. Two `relay fees set` both succeed, and one is lost.

**What was tried.** No fix has been tried yet.
