# 2339. A payroll's `500,USD` pays 500 KES

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F39, on the unchanged programs of 4ac16274. A payroll's `500,USD` pays 500 KES.

**What was tried.** No fix has been tried yet.
