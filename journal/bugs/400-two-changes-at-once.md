# 400. Of two changes of key that overlap, one is lost, even if it is a revocation

- State: fixed
- Class: C
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestTwoThievesKeysThatAreRevokedAtOnceBothStayRevoked`, `TestEntriesThatAreAddedAtOnceAreAllListed`

**How it showed.** On real processes, `relay keys change --stolen` for an operator's key overlapped a change of a replica's. The entry that was left had no revocation, and the thief went on issuing money.
In that run the lost command failed with an error about a temporary file. Of six `relay directory add` at once, four reported success and three firms were listed.

**Cause.** Each command read a file, changed it and wrote it back, with no lock. `relay keys change` even slept for up to a second in between, and two that slept woke together.

**The fix.** Commands take turns at the folder of offline keys, and at the folder of the directory's file. The pause now comes before the entry is read.

**What it costs.** A command may wait for another. On a disk without locks nothing changes.

**The tests.** Both fail without the fix. Both cases were rerun on real processes: the thief was refused, and all six firms were listed.
