# 2404. After a waiver a repeated key pays again, and a final answer can turn into `paid`

- State: open
- Class: A
- Takes: operator's act
- Found by: a review
- Tests: none

**How it showed.** This is item K4 of a review of 4ac16274, which read the journal and ran nothing. After a waiver a repeated key pays again, and a final answer can turn into `paid`; without one, a single absent connector keeps the ledger shut.

**Cause.** By design. Sources: Promise 11; 1257, 1259.

**What was tried.** No fix has been tried yet.
