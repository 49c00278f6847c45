# 2401. A receiver that was told `paid` for a universal payment is not paid after a restore

- State: open
- Class: A
- Takes: operator's act (restore), after the receiver's wallet died with its ledger
- Found by: a review
- Tests: none

**How it showed.** This is item K1 of a review of 4ac16274, which read the journal and ran nothing. A receiver that was told `paid` for a universal payment is not paid after the restore, though the first hop survived.

**Cause.** The only copy of the signature is in that wallet's memory. Sources: 1004 ("fixed"); journal/in-flight-at-a-restore.md.

**What was tried.** No fix has been tried yet.
