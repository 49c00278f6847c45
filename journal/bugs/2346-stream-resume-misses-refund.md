# 2346. A resumed stream never tells of a refund

- State: open
- Class: B
- Takes: a broken connection
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F46, on the unchanged programs of 4ac16274. A resumed stream never tells of a refund.

**What was tried.** No fix has been tried yet.
