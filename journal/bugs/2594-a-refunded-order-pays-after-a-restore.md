# 2594. An order that was told "refunded" is paid after a restore

- State: fixed
- Class: A
- Takes: a restore by the guide, within the order's deadline
- Found by: an independent trial
- Tests: `TestAnOrderWhoseEndARestoreHasLostIsNotTriedAgain`

**How it showed.** A backup had an order's first attempt held. In the lost window that was called off, the order ended, and its sender paid again under a new key. After the restore the attempt was refunded again, and the wallet made a second, which paid.

**Cause.** The restore had lost the slot that ended the order. The wallet allowed for that with an order that it found in a row, and not with one that it found in an escrow.

**The fix.** No attempt follows one that may be from before the latest restore of the wallet's ledger.

**Cost.** Such an order ends as refunded, though it may have had time for another route.
