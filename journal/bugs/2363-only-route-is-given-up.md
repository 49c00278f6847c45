# 2363. An order is given up 58 s before its deadline

- State: open
- Class: E
- Takes: its only connector pauses for 3 s
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F63, on the unchanged programs of 4ac16274. An order is given up 58 s before its deadline.

**What was tried.** No fix has been tried yet.
