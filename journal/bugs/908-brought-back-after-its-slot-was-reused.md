# 908. A connector's earnings leave out a payment that later backups bring back after another has used its slot

- State: fixed
- Class: B
- Takes: an operator's act, twice on each of two ledgers
- Found by: the developer of the fix of bug 906
- Tests: `TestAConnectorsEarningsStartAgainInANewEra`, `TestABackupOfAnAbandonedEraIsRefused`

**The fix.** A backup of an abandoned era is refused, and a pair's earnings start again at each new era of either ledger. They no longer try to follow single payments through restores. See [reconciling](../reconciling.md). The rest of this page is from before it.

**How it shows.** Both ledgers are restored from before six payments, and the orders are repeated. Both are then restored from backups that have the first six instead.
On real processes the connector's accounts were 6 up, and its status showed a margin of 0. The last release showed -120. No money is lost.

**Promise broken.** P49.

**Cause.** The connector follows one payout for each slot. The repeat takes that place (`supersede` in `connector/unpaid.go`), so no answer about the first payment counts afterwards.

**What was tried.** The connector followed one payout for each slot and payment, and `supersede` dropped only that of the same payment. With that the test passed, as did the package's others and the simulator's.
A second version also had `writeOff` follow a payment that both ledgers had lost. It was run only on real processes.

Each run had six payments, and the accounts ended 6 up. A0 and B0 are restores from before the payments, A1 and B1 from after, and R repeats the orders. These are the last margins, and a dash was not run.

| Steps | As it is | First version | Second version |
|---|---|---|---|
| A0, B0, R, A1, B1 (atomic) | 0 | 6 | 6 |
| B0, A0, R, A1, B1 (atomic) | - | 0 | 6 |
| A0, B0, R, B1 (universal) | 6 | -54 | -54 |
| The same, after the payments' deadline | 66 | 6 | 6 |

**Why it is open.** Each version mends the end state, but brings two new faults, so neither was kept.

- After B1 a slot's two payouts both count, as twelve executed payments, until the repeat's deadline has passed. By reading, the first is put back at once, and the repeat is struck only when it is reported as lost.
- The count of losses after A0, B0, R, A1 was 7, 7, 8 and 12 in four runs, where it is now 6. By reading, a restored ledger gives the repeat the first escrow's ID, and `losses.reported` has only IDs. So forgetting the first's report races with making the repeat's.

A whole fix would also take the repeat's payout off the books when its slot shows another payment, and remember reports by escrow and payment. That changes how real losses are reported, for the sake of a figure in the status.
