# 1565. A backup keeps a file that has rotted in it, and only `relay ledger verify` says so

- State: open
- Class: E
- Takes: a bad bit in a closed segment on the backup's own disk
- Found by: a tester of the ledger's disk
- Tests: `TestABackupDoesNotKeepAFileThatHasRottedInIt`

**How it shows.** Each later `relay ledger backup` succeeds, and links the bad file again, though the replica has a sound one. A restore does not read closed segments either.

**Cause.** A file with the same name, size and time is taken to be the same, and is not read.

**What to do.** Run `relay ledger verify`, delete the file that it names, and back up again.

**A way to fix it,** not built. Each run could read a share of the files that it keeps, and a restore could verify its candidates before it chooses.
