# 2337. The console says "Done." for a freeze or a withdrawal that it dropped

- State: fixed
- Class: B
- Takes: another ledger is slow
- Found by: an independent trial
- Tests: `internal/console/browser/run`

**How it showed.** This is finding F37, on the unchanged programs of 4ac16274. The console says "Done." for a freeze or a withdrawal that it dropped.

**Cause.** What was under way, and its outcome, were kept by the kind of act alone. A second act of that kind was dropped in silence, and the first one's outcome was shown wherever the user then was.

**The fix.** Both are kept by account, ledger or connector. Its buttons are disabled meanwhile. An outcome that comes while another page is shown is kept until it has been seen. Looking for the same mistake, we found that typed text passed from one account's page to the next; it no longer does.

**Cost.** None in speed or format.
