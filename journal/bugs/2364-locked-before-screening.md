# 2364. Money is locked before screening

- State: open
- Class: E
- Takes: the receiver's listing is not yet known
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F64, on the unchanged programs of 4ac16274. Money is locked before screening.

**What was tried.** No fix has been tried yet.
