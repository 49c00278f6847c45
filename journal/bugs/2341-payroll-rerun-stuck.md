# 2341. A pooled payroll that is run again leaves rows unpaid, calls them possibly paid, and never retries them

- State: open
- Class: B
- Takes: a killed wallet
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F41, on the unchanged programs of 4ac16274. A pooled payroll that is run again leaves rows unpaid, calls them possibly paid, and never retries them.

**What was tried.** No fix has been tried yet.
