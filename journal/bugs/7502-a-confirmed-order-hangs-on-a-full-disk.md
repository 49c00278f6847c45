# 7502. A confirmed order neither ends nor can be read while its ledger is short of disk

- State: fixed
- Class: D
- Takes: a ledger that runs short of space while a confirmed order waits for its route
- Found by: an independent trial
- Tests: `TestALedgerAtItsFloorEndsAnOrderThatItsWalletHasConfirmed`, `TestOnlyTheVoidOfAnOrderThatWasTakenHasADeadline`

**How it showed.** An order was answered `pending` while it waited for its route. The ledger's disks then ran short, and the deadline passed. The order did not end, and each read or repeat of it hung.

**Cause.** An order ends by a `Void` of its slot. The ledger refused that of a first attempt, so that a new order gets `disk_full` and leaves its key free. It could not tell a confirmed order from a new one. The wallet tried again each second, and readers waited for the outcome.

**The fix.** The wallet already gave that `Void` a deadline only if the order was confirmed, and if its key had a time. It now does so for any key, and the ledger takes such a `Void` from its wallet however short it is. The order ends as `refused`, and its row is deleted.

**Not chosen.** To answer readers with `pending` would end the hang, but not the order.

**Cost.** A ledger at its floor writes one record for each order that its wallet had confirmed. It takes the wallet's word for that, as it does for its records of incoming payments.
