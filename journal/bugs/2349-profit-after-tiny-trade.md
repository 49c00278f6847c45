# 2349. One payment of 1 JPY has the desk report 24 times its profit

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F49, on the unchanged programs of 4ac16274. One payment of 1 JPY has the desk report 24 times its profit.

**What was tried.** No fix has been tried yet.
