# 667. A stream that is resumed by a cursor of another history misses outcomes, once the ledger has skipped over that cursor

- State: fixed
- Class: B
- Takes: an operator's act, twice, after a wrong clock and with the wallet's disk lost
- Found by: the developer of the fix of bug 665
- Tests: `TestAStreamResumedByAWrongCursorThatWasSkippedMissesNothing`, `TestOnlyACursorOfAnAbandonedEraGoesBackOverEveryRestore`, `TestEveryReplicaHasTheSameErasAndHead`, `TestAReaderGetsEveryChangeThatItMayLackOnceFromAnyCursor`

**How it showed.** A client has a cursor from a lost history that had skipped by a wrong clock ([bug 561](561-restore-by-a-wrong-clock.md)). The ledger settles some payments, and then skips to beyond that cursor.
A stream that was only then resumed told of what followed the skip, and not of those payments. It showed in the test, with a made-up cursor.

**Promise broken.** P30.

**Cause.** The fix of [bug 665](665-cursor-of-another-history.md) notices only a cursor that is beyond the ledger's. A first attempt guessed at skips from gaps in the history, took true cursors for lost ones, and was undone ([bug 666](666-streams-stall-after-a-skip.md)).

**The fix** (`book/restored.go`, `wallet/skips.go`). The ledger records where each skip began and ended, and tells its wallet in its stream of changes. No true cursor lies within a skip, so the wallet knows a lost one with no read and no search.
A stream with such a cursor goes back. What it tells from before the skip carries the last cursors of the skip, one for each change, so a client that resumes by its highest cursor makes progress.
After a skip that lost nothing no client has such a cursor, and streams go on as before.

**What it costs.** Such a stream repeats all that its customer has ever had, as in bug 665. That now happens too when one backup is restored twice, to a client that had events in between.
`Changes` and a snapshot's chunks each have a new field. The ledger has a new row, under a key that earlier releases do not read, so they can still copy from this one and start on its disk.

**What it does not cover.** A skip that an earlier release made is not recorded, and a replica of one does not copy the record. A cursor within it is treated as before.
A wrong cursor may also be taken for something else, which is what is left of bug 561. In the first sixteenth of a skip it is taken for one of the changes that were lost just there, and goes back only a minute ([bug 740](740-stream-misses-a-tail.md)).
Nearer to the skip's end than the ledger has had changes, it is taken for the cursor of a repeated event, and goes back only so far.

**The tests.** The first showed the bug, fails without the fix, and passes with it. The second follows the record through a restart and a copy. The third checks the cursors of repeated events across three skips.

**With eras** the bug came back, and its test had gone with the skips. [Restoring that test](../replaced-tests.md) showed it. `api/eras.go` now takes a cursor beyond the first sixteenth of the unused ones for an abandoned era's.
The stream goes back to what every restore up to that one has kept, and gives its reader that place. The two things that a wrong cursor may be taken for remain, and each now takes the loss of every member's heads as well.
