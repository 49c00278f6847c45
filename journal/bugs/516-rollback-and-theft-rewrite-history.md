# 516. Payments that were received during a rollback change in history at the next upgrade, if a theft of a key that covers them was reported

- State: open
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestWhatWasListedDuringARollbackStandsDespiteATheft`

**How it shows.** A wallet is upgraded, rolled back, paid, and reports its key as stolen since before that payment. After the second upgrade the payment is no longer listed as one. The test stands in for the earlier release by a settled escrow that has no record.

**Promise broken.** History lists each payment for good.

**Cause.** The fix of [bug 460](460-upgrade-rewrites-history-after-a-theft.md) believes only what settled before the first upgrade. To the wallet this payment looks exactly like a forgery that was made while it was down, which it must not believe.

**A way to fix it.** No fix has been tried. It needs evidence that the wallet does not have now, such as the time at which the theft was reported, or the operator's word that it rolled back. The test must then supply that too.
