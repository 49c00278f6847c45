# 398. If the wallet loses its disk when its ledger is restored, a stream resumed by an older cursor still skips outcomes

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart`, `TestEveryReplicaHasTheSameErasAndHead`

**How it showed.** As in [bug 391](391-stream-skips-after-a-restore.md), but the wallet's `seen.json` was lost too, or was older than the client's cursor.
Choices made since the backup are then lost as well ([bug 393](393-restore-resets-choices.md)). No fix is possible for those, since no copy is left.

**Cause.** Neither the ledger nor the wallet had anything that showed the restore, and a cursor is a bare number.

**The fix.** The guide's restore now leaves the file `restored` in the backup. The replica that finds it adds an entry to its own log before it joins the others, so whoever leads next has it (`ledger/restored.go`).
The first batch after that entry moves the cursor up to its time in microseconds. That is beyond every lost cursor, also those of an earlier restore, and within the 53 bits that JavaScript can count.
A replica of several refuses the file while it has its `founders`, since an entry that no leader made must not enter a history that goes on.

The mechanisms of bugs 280, 390 and 391 stay. They also cover a ledger that goes back without being told, as with a snapshot of its machine, and one that an earlier release restored.
If that happens and the wallet's disk goes back too, no node has any sign of it, and applications must still drop their cursors.

**What it costs.** A restore has one more step, and needs this release on every replica: an earlier one stops at the new entry, and says to upgrade it.
After a restore a cursor is no longer a count of changes. The store sizes its cache by the cursor, so that may then grow to its limit of 256 MiB.

**The tests.** The first now marks the backup as the guide says, and restores twice. It fails without the fix. The second has three replicas, with and without a checkpoint and a restart in between.
The guide's restore was run on real processes by its own test, which does not resume a stream.
