# 23. A third ledger that publishes long bounds makes a restarted connector or standby late with other claims

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAThirdLedgersBoundsDelayNoClaimAfterAStart`, `TestHistoryIsReadBackToTheOldestSkippedEscrow`

**How it showed.** Ledger X published bounds of a day. A connector that had paid out a million times on B restarted, and a sender claimed on B. The claim on A waited behind all that history, and came too late. So did a standby's.

**Cause.** After a start, executions were read back by twice the longest gap of *any* pair, and served oldest first. Nothing new was read until that was done.

**The fix.** The poll goes back one gap, by the polled ledger's own bounds. Anything older is history (`history.go`), which is read newest first, a page at a time, and checked only when no fresh execution waits. Each incoming ledger has its own reading, which goes only as fast as that ledger answers, so X's bounds slow only X. A claim whose gap has passed is never pressing. A standby likewise uses each pair's own gap to decide which escrows to look into.

**What it costs.** A start makes one more read for each ordered pair of a connector's ledgers. A ledger with long bounds can still make a starting connector check much history, at 256 signatures a round for each ledger. Not measured.

**The tests.** The test is the case that first showed it. It failed without the fix, and passes with it. The second has a ledger that asks for all history and answers no claim. `TestAMemberRobsAConnectorThatRestarts` claimed in 53 ms on real processes, and its standby in 58 ms.
