# 1563. A damaged copy replaces a sound backup

- State: fixed
- Class: A
- Takes: a bad bit in a wallet's rows or in the open segment's evidence, or the loss of the oldest evidence, on the replica that is backed up
- Found by: a tester of the ledger's disk
- Tests: `TestDamageThatAStartWouldNotReadKeepsTheLastBackup`

**How it showed.** `relay ledger backup` succeeded, and removed the earlier backup. A replica restored from the new one would set itself aside at the first read of that part, which any peer's copy makes.

**Cause.** The copy was checked by `Verify` and by a start, and neither reads those parts. `Verify` knows no checkpoint, and so takes any missing first evidence for the work of `retention`.

**The fix.** The check reads the rows and the open segment's evidence, and holds the files against the checkpoint.
`retention` may itself remove a file between the reading of the checkpoint and of the history. That backup now fails, and must be run again. The history is copied before Pebble's tables, to make this rare.
