# 2653. A lost payment that is put back while under way does not count against its grant

- State: fixed
- Class: A
- Takes: a restore within a payment's 30 seconds
- Found by: an independent trial
- Tests: `TestALimitWaitsForALostPaymentThatIsStillUnderWay`

**How it showed.** The payment read as 404 on the reopened ledger, and its confirmed grant for 1,000 spent 2,000.

**Cause.** Only payments that had ended were counted, and the ledger opens before the others have.

**The fix.** An account is in [arrears](../limits-after-a-restore.md) while it has an order of Open Payments under way with no row.

**Cost.** Its old limits get 503 until that payment has ended.
