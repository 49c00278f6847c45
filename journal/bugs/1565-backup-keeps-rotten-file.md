# 1565. A backup keeps a file that has rotted in it, and only `relay ledger verify` says so

- State: fixed
- Class: E
- Takes: a bad bit in a closed segment on the backup's own disk
- Found by: a tester of the ledger's disk
- Tests: `TestABackupDoesNotKeepAFileThatHasRottedInIt`

**How it shows.** Each later `relay ledger backup` succeeds, and links the bad file again, though the replica has a sound one. A restore does not read closed segments either.

**Cause.** A file with the same name, size and time is taken to be the same, and is not read.

**Fix.** A backup keeps a checksum of each such file. Each run reads those that have gone longest unread, a sixteenth of all or 256 MB, and copies afresh any that has changed. So in a large backup a bad file lasts for up to about sixteen runs.
A restore still does not read closed segments, since to refuse the only backup for one old record would be worse.
