# 2412. A ledger that has gone back can serve on, and a false `--old-machines-off` makes a second ledger

- State: open
- Class: A
- Takes: operator's act; rare
- Found by: a review
- Tests: `TestALedgerThatHasGoneBackWaitsForItsOnlyWitness`

**How it shows.** This is item K12 of a review. A ledger whose disks have all gone back serves on if the loss is under a second, if its head's key has changed, or if its witness is down. The test shows the last. A false `--old-machines-off` also makes a second ledger.

**Cause.** Only callers can tell, heads are signed once a second, and a start waits only 1.5 s for them.

**What was tried.** No fix was built. To wait for every witness would let one dead wallet or connector stop a sound ledger after each power cut, and so make others' claims late. To halt on an unsigned head would let any member stop it.
