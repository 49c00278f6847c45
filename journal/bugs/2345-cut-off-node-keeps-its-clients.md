# 2345. A wallet node that is cut off keeps its clients, and tells them `not_found`, `unauthenticated`, or nothing

- State: open
- Class: B
- Takes: one cut
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F45, on the unchanged programs of 4ac16274. A wallet node that is cut off keeps its clients, and tells them `not_found`, `unauthenticated`, or nothing.

**What was tried.** No fix has been tried yet.
