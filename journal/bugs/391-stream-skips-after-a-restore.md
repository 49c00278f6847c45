# 391. A stream that is resumed by a cursor from before a restore silently skips later outcomes

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart`

**How it showed.** A restore lost three payments, and five more were made. A stream resumed by the last cursor from before the restore lacked the first of those. The guide told applications to drop their cursors, and nothing showed if one had not.

**Cause.** A restored ledger gives its cursors out again, and a client's cursor is a bare number.

**The fix.** The wallet notes in `seen.json` the cursor and time of the furthest change that it has seen, and compares that with the ledger at each start, as in [bug 390](390-bill-uncounted-after-a-restore.md).
If the ledger has lost it, the wallet logs that, and keeps the range of cursors that are given out twice. A stream that is resumed within that range starts from its beginning (`api/restores.go`).

**What it costs.** A busy wallet syncs one small file each second, and nothing waits for that. A start takes three more reads. Until the ledger has passed the lost cursors, a resumed stream repeats the outcomes since the restore.
A wallet that has lost the file, or died in the same second as its ledger, knows none or only part of the range. That is [bug 398](398-restore-with-no-witness.md).

**The tests.** The test failed without the fix, and passes with it. On real processes, with three replicas restored as the guide says, the stream had 3 of 5 new outcomes before the fix and all 5 after it, in one run each.
