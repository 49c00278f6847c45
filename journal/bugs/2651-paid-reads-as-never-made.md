# 2651. While a restored ledger reconciles, a paid outgoing payment reads as 404

- State: fixed
- Class: A
- Takes: a restore, and a connector that is slow to report
- Found by: an independent trial
- Tests: `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted`

**How it showed.** Under a new grant, a payment that was paid in the lost window read as "no such outgoing-payment", and the application paid again. The wallet's own API rightly said `unavailable`.

**Cause.** The lack of a row was taken for the lack of a payment. Only a confirmation waited for reconciling.

**The fix.** On a restored ledger, a read of a payment with no row gets 503 while its account is in [arrears](../limits-after-a-restore.md).

**Cost.** That wait. Payments that have rows are read as before.
