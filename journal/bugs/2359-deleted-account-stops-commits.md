# 2359. Deleting an account that has an open offer panics the bank's core, and stops all postings

- State: open
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F59, on the unchanged programs of 4ac16274. Deleting an account that has an open offer panics the bank's core, and stops all postings.

**What was tried.** No fix has been tried yet.
