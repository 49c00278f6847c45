# 2323. Opening accounts gives two people one account, and renames an existing customer, with exit 0

- State: open
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F23, on the unchanged programs of 4ac16274. Opening accounts gives two people one account, and renames an existing customer, with exit 0.

**What was tried.** No fix has been tried yet.
