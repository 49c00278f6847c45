# 2309. A payroll's unquoted `12,500.00` pays 12.00

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F9, on the unchanged programs of 4ac16274. A typed `12,500.00` pays 12.00. The row is valid CSV, but ambiguous.

**What was tried.** No fix has been tried yet.
