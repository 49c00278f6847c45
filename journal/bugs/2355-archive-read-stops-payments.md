# 2355. One customer's statement of archived payments has 90% of another's orders refused

- State: open
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F55, on the unchanged programs of 4ac16274. One customer's statement of archived payments has 90% of another's orders refused.

**What was tried.** No fix has been tried yet.
