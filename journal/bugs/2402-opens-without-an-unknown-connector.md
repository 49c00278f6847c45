# 2402. A restored ledger opens without a connector that it has not heard of, and a key pays twice

- State: open
- Class: A
- Takes: operator's act (restore), an old `directory.json`, and the wallet's lost disk
- Found by: a review
- Tests: none

**How it showed.** This is item K2 of a review of 4ac16274, which read the journal and ran nothing. A key pays twice: the restored ledger opens without a connector that it has not heard of.

**Cause.** The list of who must report comes from files that went back too. Sources: 1248 ("fixed").

**What was tried.** No fix has been tried yet.
