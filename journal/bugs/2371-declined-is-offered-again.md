# 2371. A declined payment is locked and offered again, and can then be paid

- State: open
- Class: B
- Takes: the wallets lose their link for 6 to 11 s
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F71, on the unchanged programs of 4ac16274. A declined payment is locked and offered again, and can then be paid.

**What was tried.** No fix has been tried yet.
