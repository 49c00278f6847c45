# 2325. In the console, a double click undoes a freeze, or closes the account

- State: open
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F25, on the unchanged programs of 4ac16274. In the console, a double click undoes a freeze, or closes the account.

**What was tried.** No fix has been tried yet.
