# 665. A stream that is resumed by a cursor far beyond the ledger's is accepted, and tells of nothing that has ended

- State: fixed
- Class: B
- Takes: an operator's act, after a wrong clock and with the wallet's disk lost
- Found by: a tester of the ledger
- Tests: `TestAStreamResumedByACursorBeyondTheLedgersMissesNothing`

**How it showed.** This is what a client saw of [bug 561](561-restore-by-a-wrong-clock.md). A stream that was resumed by a cursor a year ahead was answered with 200 and no events, where one from the start had 7. It showed in one run on real processes, with a made-up cursor.

**Promise broken.** P30.

**Cause.** The wallet did not compare the cursor with its ledger's.

**The fix** (`Wallet.Reached`). A cursor that is beyond the ledger's cannot be of this history. Nothing says where the two part, so the stream starts from the beginning.
Events may come twice, so clients need no change, as they would for a refusal.

**What it costs.** Such a stream repeats all that its customer has ever had. To resume from beyond what the wallet has seen takes one more read, of one escrow, which is charged as a page.

**The tests.** The test fails without the fix, and passes with it. In the case that first showed it, the stream now has every event (one run).

**See also.** A cursor that the ledger has since skipped over was [bug 667](667-wrong-cursor-inside-a-skip.md).
