# 2652. A quote that is repeated while the ledger reconciles frees its first grant's limit

- State: fixed
- Class: A
- Takes: a restore, and a connector that is slow to report
- Found by: an independent trial
- Tests: `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted`

**How it showed.** A grant for 1,000 paid a quote in the lost window. The quote was repeated under a new grant before the payment was put back. The first grant then spent another 1,000.

**Cause.** The repeat saved a row, so the payment was taken for one that had been counted.

**The fix.** A request that may repeat a lost payment gets 503 while its account is in [arrears](../limits-after-a-restore.md). That is one whose quote, or with no quote whose bill, is older than the restore.

**Cost.** That wait.
