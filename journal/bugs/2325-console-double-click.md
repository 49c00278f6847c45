# 2325. In the console, a double click undoes a freeze, or closes the account

- State: fixed
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: `internal/console/browser/run`

**How it showed.** This is finding F25, on the unchanged programs of 4ac16274. In the console, a double click undoes a freeze, or closes the account.

**Cause.** A redraw changes a button in place, so the second click met another action, with the first one's reason still typed. Enter chose the form's first button.

**The fix.** No button takes the second click of a double click. For clicks that the browser does not count as one, the reason is cleared as it is sent, and the next action needs its own. Enter chooses nothing, closing asks first, and the answer names the account and what was done.

**Cost.** None in speed or format.
