# 667. A stream that is resumed by a cursor of another history misses outcomes, once the ledger has skipped over that cursor

- State: open
- Class: B
- Takes: an operator's act, twice, after a wrong clock and with the wallet's disk lost
- Found by: the developer of the fix of bug 665
- Tests: `TestAStreamResumedByAWrongCursorThatWasSkippedMissesNothing`

**How it shows.** A client has a cursor from a lost history that had skipped by a wrong clock ([bug 561](561-restore-by-a-wrong-clock.md)). The ledger settles some payments, and then skips to beyond that cursor.
A stream that is only then resumed tells of what followed the skip, and not of those payments. It showed in the test, with a made-up cursor.

**Promise broken.** P30.

**Cause.** The fix of [bug 665](665-cursor-of-another-history.md) notices only a cursor that is beyond the ledger's.

**What was tried.** The wallet looked for the last settled escrow before the cursor, and started from the beginning if the cursor was over 2^20 beyond it. That passed the test.
But a true cursor is as far beyond it if nothing has settled since a skip, so two true vouches sent streams the whole history. The search also took the room of the provider's reads. It was undone: see [bug 666](666-streams-stall-after-a-skip.md).

**A way to fix it.** The ledger could record where each skip began and ended, and tell the wallet. No search would be needed, and no true cursor lies strictly inside a skip. It has not been tried, and would change a format. See also the ideas under [bug 662](662-tail-of-a-former-leader.md).
