# 2338. Ditto marks drop a payroll's row, with exit 0

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F38, on the unchanged programs of 4ac16274. Ditto marks drop a payroll's row, with exit 0.

**What was tried.** No fix has been tried yet.
