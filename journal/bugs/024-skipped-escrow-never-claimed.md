# 24. A connector that restarts behind parked dust never claims a payment, though it has minutes left to do so

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAConnectorThatIsBackInTimeClaimsBehindParkedDust`, `TestHistoryIsReadBackToTheOldestSkippedEscrow`

**How it showed.** A wallet parked 4,500 padded cents, and paid itself through a connector. It claimed while the connector was down for 15 s. The connector came back with minutes to spare, never claimed, and logged no loss.

**Cause.** A starting connector skips older escrows beyond a party's share of memory, since the poll of executions finds those. But the poll went back only two gaps. An older execution whose incoming escrow was skipped was found by neither.

**The fix.** A connector or standby notes when the oldest universal escrow that it skips was prepared, and reads its other ledgers' executions back to then, less both clocks' error. That is exact, where `max_hold` would not be: an incoming escrow may outlive its outgoing one by any time. It also costs nothing if nothing was skipped. The reading is that of [bug 23](023-third-ledgers-bounds.md), so it delays no fresh claim.

**What it costs.** Whoever parks enough dust can have a starting connector go through its history since the dust's time, after all other claims. Not measured.

**The tests.** The first is the case that showed it. It failed without the fix, and passes with it. The second checks a connector and a standby over many pages, and that the reading stops where it should.
