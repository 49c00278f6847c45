# 836. A connector's earnings keep a loss after a later restore has taken the payout back too

- State: fixed
- Class: B
- Takes: an operator's act, on two ledgers
- Found by: a developer of the connector
- Tests: `TestAConnectorsEarningsStartAgainInANewEra`, `TestRestoreSeeds`

**How it showed.** A connector's incoming ledger is restored from before six payments, and it rightly logs six losses. Four seconds later its outgoing ledger is restored from before them too.
Its accounts are then as they began, but its status shows a margin of -6,000. It showed on real processes, in this release and the last. No money is lost.

**Promise broken.** P49.

**Cause.** `writeOff` asked the outgoing ledger once whether the payout stood, and then forgot the debt. With the restores in the other order the books were right.
The page of [bug 706](706-both-ledgers-restored.md) named this as a limit of its fix. A claim that was refused, and an atomic escrow that was gone before its payout, were forgotten likewise.

**The fix** (`connector/unpaid.go`). The connector keeps each payout that it has booked and not been paid for. It reads the slot again after a setback of that ledger, and whenever the slot settles.
A payout that is gone comes out of the earnings, with a line in the log. If a later backup brings it back, it counts again. This sends no command to any ledger.
The number of losses does not go down: it counts those that were logged, and each was true at the time.

**What it costs.** Up to 4,096 such payouts for each ledger stay in memory, by estimate under 1 MB. An older one stays counted, as before. A setback takes one read for each, one at a time, and a refused claim takes one read. No format changes.

**The tests.** All five fail without the fix. On real processes, payments were made in two halves, A was restored from before both, and B was then restored three times. The table has six atomic payments of 10, one run for each build.

| After the restore of | Change in its accounts | Margin in the last release | Margin now |
|---|---|---|---|
| A | -60 | -60 | -60 |
| B, from between the halves | -30 | -60 | -30 |
| B, from before both | 0 | -60 | 0 |
| B, from after both | -60 | -60 | -60 |

The margin also matched the accounts at each step with six universal payments, and with 1,000 in each mode.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
