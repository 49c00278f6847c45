# 2348. A notary's backup says "up to date" though it could not list the closings

- State: fixed
- Class: B
- Takes: a missing folder, or a failed read
- Found by: an independent trial
- Tests: `TestABackupThatMayLackClosingsFails`

**How it showed.** This is finding F48, on the unchanged programs of 4ac16274. With the archive's disk not mounted, or with a failing listing, `relay notary backup` copied no closing, said "up to date" and exited with 0.

**Cause.** `Shelf.list` dropped its error.

**The fix.** Every listing of a shelf returns its error, and a configured archive must exist. A backup also fails, after it has copied what there is, if a later closing shows that an earlier one is missing on both sides. `relay notary restore` shares the code.

**Cost.** Closings that were moved away before they were ever backed up must be declared, with `moved_through`.
