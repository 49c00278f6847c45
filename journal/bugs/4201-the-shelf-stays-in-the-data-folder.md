# 4201. Open Payments' finished records stay in each replica's data folder for good

- State: open
- Class: D
- Takes: years of Open Payments
- Found by: a review
- Tests: `TestOldRecordsOfOpenPaymentsLeaveTheLedgersDisk`

**How it would show.** Each paid bill and each outgoing payment leaves about 1 KB on every replica, and up to 8 KB more with metadata. At one a second that is 32 GB a year. A new replica copies it all, and so does a first backup.
The wallet's memory, start and quota do not grow, and the operator is told two weeks before the disk fills.

**Cause.** [The shelf](../object-storage.md#the-shelf) is a part of the ledger's rows. An archive has only settled escrows.

**A way to fix it,** not tried. The ledger could write each month of the shelf to a table of its own, and ship that as it does a volume. A list would then have to merge the months, and say `archived` while the store is down.
