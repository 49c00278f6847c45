# 921. A connector logs no loss when a later backup brings back a payout that both ledgers had lost

- State: open
- Class: B
- Takes: an operator's act, three times on two ledgers
- Found by: a tester of the fix of bug 906
- Tests: `TestAPayoutThatComesBackWithoutItsIncomingEscrowIsALoss`

**How it shows.** The outgoing ledger is restored from before six payments, and then the incoming one. The outgoing one is then restored from after them.
On real processes the connector's accounts were 60 down, with a margin of 0 and no loss logged, in each mode. The last release does the same. With the incoming ledger's restore alone it logs six.

**Promise broken.** P49.

**Cause.** `writeOff` in `connector/restored.go` forgets a payment that both ledgers have lost. The page of [bug 906](906-loss-outlives-a-later-backup.md) names that as a limit of the earnings, but a real loss goes unlogged too.

**Ways to fix it.** Keep it among the unpaid payouts, uncounted, and report it if its payout stands again. That has not been tried.
