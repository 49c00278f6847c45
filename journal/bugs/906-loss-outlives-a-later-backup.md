# 906. A connector's earnings keep a loss after a later backup has brought back the escrow that paid it

- State: fixed
- Class: B
- Takes: an operator's act, twice
- Found by: a tester of the fix of bug 836
- Tests: `TestABackupOfAnAbandonedEraIsRefused`, `TestAConnectorsEarningsStartAgainInANewEra`, `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`

**How it shows.** A connector's incoming ledger is restored from before six payments, and it rightly logs six losses. That ledger is then restored again, from a later backup that has them.
Its accounts are 6 up, but its status shows a margin of -60. It showed on real processes in each mode, and the last release does the same. With the later backup alone the margin is 6. No money is lost.

**Promise broken.** P49, as in [bug 836](836-loss-outlives-its-payout.md).

**Cause.** That fix asks again about a loss's payout, but never about its incoming escrow, which `writeOff` forgets.

**The fix** (`connector/unpaid.go`). An unpaid payout remembers the escrow that was lost. After each setback of that escrow's ledger the connector asks about those, one at a time.
One that has executed is booked as received again, unless the payment has been forwarded again since, and a warning says so. It is then asked about like any other that has paid.

**What it costs.** One `Probe` for each such loss at each setback. No format changes. The count of losses in the status does not go down, and a payment that is lost a second time is reported again.

**Its limits,** by reading, are those of the list of unpaid payouts: the latest 4,096 on each ledger, in this run. A payment that both ledgers had lost when it was written off is not on that list.
A payment whose slot another has used since is [bug 908](908-brought-back-after-its-slot-was-reused.md).

**The tests** fail without the fix. On real processes the margin matched the accounts after every step of these runs, with six payments each. A0 and B0 are restores from before the payments, and A1 and B1 from after.

| Mode | Steps | Margins |
|---|---|---|
| atomic | A0, A1, A0, A1 | -60, 6, -60, 6 |
| atomic | A0, B0, A1, B1 | -60, 0, 66, 6 |
| universal | A0, A1, B0, B1 | -60, 6, 66, 6 |
| universal | A0, the orders repeated, A1, A0 | -60, 6, 6, -60 |

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
