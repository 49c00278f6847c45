# 1100. Open Payments keeps every outgoing payment and paid bill in the wallet's rows for good, and they can fill its quota

- State: fixed
- Class: D
- Takes: plain use for long, or a hostile customer
- Found by: a developer, by reading
- Tests: `TestRecordsOfOldPaymentsLeaveRoomForNewOnes`, `TestAPaidBillLeavesNoRowAndIsNotCountedOrOpenedAgain`, `TestAShelvedPaymentIsNotTakenForOneThatARestoreHasLost`, `TestOldRecordsLeaveTheRowsAndAreServedAsBefore`

**How it would show.** Each takes about 1.5 KB, and up to 8 KB more with metadata. So a quota of 4 GiB holds some three million, or half a million that a customer pads and pays to itself.
After that the wallet refuses whatever needs a new row, with 503. Revocations, settings and the counting of payments go on, in the reserve. Nothing is lost. The quota is a constant, so only a new build can raise it.
The wallet also has all its rows in memory, and reads them at each start.

**Cause.** These records used to be on the wallet's disk, with no bound but its size. Only records that perish are charged to whoever made them.

**The fix.** A bill or a payment that has ended and is a day old moves to [the shelf](../object-storage.md#the-shelf): rows that the ledger keeps on its disk, outside the quota, and serves by range. Reads and lists fetch them from there.

**What is left.** The shelf is in each replica's data folder for good, which is [bug 4201](4201-the-shelf-stays-in-the-data-folder.md). The marks of payments that an earlier release counted stay among the rows, since they do not name their bills.
