# 2410. A payment that a restore loses for good stays posted in a bank's core

- State: open
- Class: A
- Takes: operator's act (restore)
- Found by: a review
- Tests: none

**How it showed.** This is item K10 of a review of 4ac16274, which read the journal and ran nothing. A payment that a restore loses for good stays posted in a bank's core, and is named only if its key is repeated.

**Cause.** By design. Sources: Promise 12; journal/pooled-names.md.

**What was tried.** No fix has been tried yet.
