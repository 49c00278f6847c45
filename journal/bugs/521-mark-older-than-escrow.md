# 521. A thief that left a mark before its key was revoked can have an offer shown under a committee that the wallet does not trust

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestAMarkThatIsOlderThanItsEscrowProvesNothing`, `TestOnlyAVoidIsAMark`

**How it showed.** The ledger had an earlier release's "trusted" mark for an escrow that was prepared only later, as a thief of the wallet's key could arrange. A starting wallet offered that escrow to its customer, though it did not trust the committee.

**Cause.** `findMark` gave a mark its escrow's time, and so got round the fix of [bug 451](451-thief-plants-a-record.md).

**The fix.** A mark has the time that the ledger gives it, and counts only if that is no earlier than its escrow's. It must also be a void: a reader of the first fix saw that a held escrow in that slot could be settled later.

**What it costs.** Nothing in ordinary use, since earlier releases marked only an escrow that they had seen. No format changes.

**The tests.** Each failed without its part of the fix, and passes with it. The case was not run on real processes.
