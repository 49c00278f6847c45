# 5480. After a restore, one change of fees deletes all the others, if the wallet's key was ever revoked

- State: fixed
- Class: A
- Takes: a theft of the wallet's key at any earlier time, and then a restore by the guide
- Found by: an independent trial (G48)
- Tests: `TestARestoreKeepsTheFeesThatWereConfirmedAfterAnOldTheft`

**How it showed.** A provider had confirmed its fees after a theft. Much later its ledger was restored, and it repeated its one lost change of fees. That deleted the others, and a payment that had cost 10,150 went for 10,000.

**Cause.** A restore puts every row in doubt, and so does a theft. The wallet took a row in doubt for a thief's if it had ever been robbed. So the fees were suspended again, which no step of the guide mentions, and setting a fee discards the suspended ones.

**The fix.** Each row is already stamped with a digest of its era and of the latest theft, which no thief can guess. The wallet now compares that with what the stamp would be in each of its ledger's eras. A row that matches was written after the remedy, and is not suspended as a thief's. That covers the quotes of Open Payments too, and rows that earlier releases wrote.
We turned down a mark that the fees had been confirmed, as names have. A wallet that confirmed them before its upgrade would lack it.

**What stays.** A backup from before the confirmation has the fees as suspended, and rightly so. Rows that the wallet rebuilds by itself after a theft are still rebuilt at each later restore.

**Cost.** One digest for each era, at each load of the rows.

**Why the checks missed it.** `lab/life` has its theft after its last restore. The simulator and `lab/check` never combine a stolen wallet's key, fees and a restore, and the audit does not know what a fee should have been.
