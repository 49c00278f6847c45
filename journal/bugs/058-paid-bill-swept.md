# 58. A wallet that goes back to an old disk deletes a paid bill instead of counting its payment

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAPaidBillOnAnOldDiskIsRecountedAndNotSweptAway`

**How it showed.** A bill that lasts 15 minutes was made, the disk was copied, and the bill was paid. Two days later the wallet was restored from the copy, and the bill was gone for good.

**Cause.** `Server.Run` began to sweep and to count side by side. On the old disk the bill was unpaid and had perished, so it was deleted before its payment was counted.

**The fix.** After every start the wallet first counts the ledger's history, then reads every grant's acts, and only then sweeps (`recall.go`). Later sweeps go no further than the time up to which payments have been counted (`horizon.go`).

**What it costs.** One read of the ledger at each start for each grant that needs consent, in the background. Not measured.

**The tests.** The test got 404 without the fix, and passes with it.
