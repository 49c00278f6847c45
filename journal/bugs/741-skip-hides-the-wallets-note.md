# 741. Once a skip covers a lost cursor, a resumed stream goes back less far than the wallet knows that it should

- State: fixed
- Class: B
- Takes: an operator's act, twice
- Found by: a tester of the fix of bug 740
- Tests: `TestAStreamResumedByALostCursorGoesOnFromWhereTheErasPart`

**How it showed.** A ledger's machine went back to a snapshot, which makes no skip, and the wallet noted where the histories parted. Over a minute of payments later, the ledger skipped for a true vouch.
A client that had been away all that time resumed by its cursor, and missed the first of those payments. It showed in 3 runs of 3 on real processes, and in no release.

**Promise broken.** P30.

**Cause.** For a cursor inside a skip, the fix of [bug 740](740-stream-misses-a-tail.md) went back only to the last minute before the skip, and never looked at the wallet's own note.

**The fix.** The stream goes back to the earlier of the two.

**The test.** Without the fix the stream lacks three payments.
