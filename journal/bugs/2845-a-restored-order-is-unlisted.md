# 2845. A waiting order that a backup has is in no list, and then blames an outage

- State: fixed
- Class: B
- Takes: a restore, and a restart of the wallet while the ledger is shut
- Found by: an independent trial
- Tests: `TestAWaitingOrderThatABackupHasIsListedUntilItIsHalted`

**How it showed.** `GET /v1/payments` had no order, though one had not ended. It later failed as `unavailable`, where the guide says `halted`. Nothing was paid.

**Cause.** The fixes of 2598 and 2599 covered the orders that a wallet has in memory at a restore, and not those that it finds in its rows afterwards.

**The fix.** Those are listed and end in the same way. One whose row only a theft has put in doubt still ends as `unavailable`, since `halted` speaks of a restore.

**Cost.** None.
