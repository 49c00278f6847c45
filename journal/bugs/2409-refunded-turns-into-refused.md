# 2409. After a restore, a repeat of an order that was told `refunded` is told `refused`

- State: open
- Class: B
- Takes: operator's act (restore)
- Found by: a review
- Tests: none

**How it showed.** This is item K9 of a review of 4ac16274, which read the journal and ran nothing. After a restore, a repeat of an order that was told `refunded` is told `refused`.

**Cause.** The lost window keeps no trace; closed by changing the documents. Sources: 1222 ("fixed"); journal/promises-checked.md.

**What was tried.** No fix has been tried yet.
