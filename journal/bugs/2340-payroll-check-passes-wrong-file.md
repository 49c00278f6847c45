# 2340. A payroll with unknown receivers passes its check, and is sent

- State: open
- Class: B
- Takes: earlier dry runs
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F40, on the unchanged programs of 4ac16274. A payroll with unknown receivers passes its check, and is sent.

**What was tried.** No fix has been tried yet.
