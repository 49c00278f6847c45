# 2405. A grant's limit or a bill is exceeded by a hop that is put back after the ledger has opened

- State: open
- Class: A
- Takes: operator's act (restore with a waiver, a blocked break or two ledgers)
- Found by: a review
- Tests: none

**How it showed.** This is item K5 of a review of 4ac16274, which read the journal and ran nothing. A grant's limit or a bill is exceeded, since a hop put back after the ledger opened is counted only then.

**Cause.** Counting follows reinstatement. Sources: 1246 ("fixed").

**What was tried.** No fix has been tried yet.
