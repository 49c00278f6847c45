# 659. Plain restarts use up a ledger's setbacks, and a real restore is then put off until a claim is too late

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the connector
- Tests: `TestAClaimThatARestoreHasLostIsMadeAgain`, `TestALedgerThatKeepsNamingErasIsAuditedOnlyNowAndThen`, `TestANewOrderAsksNothingMoreAfterManyRestores`

**How it showed.** A ledger was restored, restarted eight times, and restored again with a claimed escrow held. The connector and its standby both put the reading off for up to 30 s, and the escrow expired. The connector lost 50,000, in 4 runs of 4 on real processes.

**Cause.** Since the fix of bug 653, each change of leader soon after a skip counts as a setback, in case it hides one. Those drew on the same allowance of ten as a skip that was seen.

**The fix.** Setbacks that are only suspected have an allowance of their own (`ledgerclient/setback.go`). A change of leader at which the cursor moves by over 2¹⁶ counts as seen, since any restore takes more microseconds than that.

**What it costs.** A ledger that lies can have its escrows read twice as often: twenty times at once, and then twice in 30 s. No format changes.

**What it assumes.** An eleventh restore within five minutes still waits for up to 30 s, since it cannot be told from a liar's. A restart counts as one if the stream passes over 2¹⁶ changes at it.
Where [a wrong clock](560-restore-after-time-set-back.md) has taken the cursor beyond the time, a second restore of one backup within 17 s may be only suspected.

**The tests.** The test has a short skip and a long one, and both fail without the fix. On real processes the connector claimed again after 8 restarts and after 14 (one run each).

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
