# 384. A connector never logs a loss that an earlier run had no time to look into, if that run traded much afterwards

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestALossThatAnEarlierRunLeftUnreportedIsReported`, `TestARestartDoesNotReportALossAgain`

**How it showed.** This was what remained of [bug 382](382-losses-not-logged.md). A connector is cut off from its outgoing ledger while an incoming escrow expires. It settles over 1,000 other escrows on the incoming ledger, and is restarted before the cut ends. No run logged that loss. The money was lost in any case.
A restart also reported recent losses again, and blamed them on downtime whatever their cause had been.

**Cause.** A run took it that the one before had reported whatever expired while that was trading. Nothing recorded how far that one's search had come.

**The fix.** A connector saves a mark for each ledger: how far its stream has come, and the earliest expiry for which it still awaits a forward, a claim or a lookup (`loss_mark.go`).
The next run reads back to the mark, and passes over what that covers. So it also takes up the escrows for which the last run had no room.
A run cannot know why an earlier one did not claim, so the cause now says "down or cut off".

**What it costs.** One small file for each ledger, written without a sync each minute, and each second after a loss. Each write scans the forwards.
A loss is still reported twice if the connector stops within a second of it, or while an older escrow is in doubt. A connector that has lost its disk, and so perhaps its log, goes by the earlier rule.

**The tests.** The first had no earlier run and no disk, so only reading all history could have passed it. It now has both. Both tests fail if the mark is not recalled. The case was not run on real processes.
