# 2590. A withdrawal or an unfreeze that waits through a restore takes effect in the new era

- State: fixed
- Class: A
- Takes: a restore by the guide, and a call as the ledger is lost
- Found by: a review
- Tests: `TestAWithdrawalThatWaitsThroughARestoreIsNotMade`, `TestACommandOfOneEraIsNotSentInTheNext`

**How it showed.** A withdrawal from a frozen account was on its way to the ledger when that was lost. The restore lost the freeze, and the withdrawal was then made, in spite of the halt.

**Cause.** The halt was checked at the start of the call. Its later steps, and the commands that the ledger's client had queued, went on in the new era.

**The fix.** A call of the back office lasts no longer than the load of the rows in which it began, and the client sends its commands in no other era. The caller's connection is cut, which says that the outcome is unknown.

**Cost.** Such a call is refused as `unavailable` while the rows are being read again, where it used to wait.
