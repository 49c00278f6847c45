# 2308. A payroll drops the rows above its header, with exit 0

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F8, on the unchanged programs of 4ac16274. A payroll drops the rows above its header, with exit 0.

**What was tried.** No fix has been tried yet.
