# 908. A connector's earnings leave out a payment that later backups bring back after another has used its slot

- State: open
- Class: B
- Takes: an operator's act, twice on each of two ledgers
- Found by: the developer of the fix of bug 906
- Tests: `TestAPaymentCountsIfLaterBackupsBringItBackAfterItsSlotWasUsedAgain`

**How it shows.** Both ledgers are restored from before six payments, and the orders are repeated. Both are then restored from backups that have the first six instead.
On real processes the connector's accounts were 6 up, and its status showed a margin of 0. The last release showed -120. No money is lost.

**Promise broken.** P49.

**Cause.** The connector follows one payout for each slot. The repeat takes that place (`supersede` in `connector/unpaid.go`), so no answer about the first payment counts afterwards.

**Why it is open.** No fix has been tried. The connector would have to follow every payment that a slot has had.
