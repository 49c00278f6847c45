# 2680. While a ledger reconciles, a paid payment reads as unknown, and its return is refused for good

- State: fixed
- Class: B
- Takes: a restore
- Found by: an independent trial
- Tests: `TestAPaymentThatIsAboutToBePutBackIsNotCalledUnknown`

**How it showed.** `GET received/{id}` gave 404 and a return `no_original`, a moment before the payment was put back.

**Cause.** `Receiver.Received` took a frozen escrow for an unpaid one. The test found a second case: once the ledger had opened, a payment that was put back had no record for some 30 to 50 ms.

**The fix.** The answer is `unavailable`, and a return waits, until every connector that is not waived has finished, and while the escrow is still held from before the restore. Bug 2416's fix covers the missing record.

**Cost.** One more read for each such call on a restored ledger. An ID that never existed also gets `unavailable` until reconciling ends.
