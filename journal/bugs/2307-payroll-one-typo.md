# 2307. One mistyped amount has a payroll's other rows paid a thousandth, with exit 0

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F7, on the unchanged programs of 4ac16274. One mistyped amount has a payroll's other rows paid a thousandth, with exit 0.

**What was tried.** No fix has been tried yet.
