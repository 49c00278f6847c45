# 2316. A new replica gets a ledger's balances without its history, so a confirmed payment vanishes and its key pays again

- State: open
- Class: A
- Takes: one failed read as a snapshot is lent
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F16, on the unchanged programs of 4ac16274. A new replica gets the balances but no history or keys. A confirmed payment vanishes and its key pays again, with every replica ready.

**What was tried.** No fix has been tried yet.
