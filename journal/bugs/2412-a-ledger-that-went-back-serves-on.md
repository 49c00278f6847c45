# 2412. A ledger that has gone back can serve on, and a false `--old-machines-off` makes a second ledger

- State: open
- Class: A
- Takes: operator's act; rare
- Found by: a review
- Tests: none

**How it showed.** This is item K12 of a review of 4ac16274, which read the journal and ran nothing. A ledger that has gone back serves on: if the loss is under a second, its head's key has changed, or its witness is down. A false `--old-machines-off` with merely frozen machines now makes a second ledger, which 701b10d5 prevented.

**Cause.** Heads are not all signed; by design. Sources: journal/eras.md, bound-disks.md.

**What was tried.** No fix has been tried yet.
