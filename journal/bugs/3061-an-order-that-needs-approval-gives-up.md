# 3061. An order to a receiver who has stopped accepting automatically gives up after a second of its last ledger's silence

- State: fixed
- Class: E
- Takes: universal mode, and an outage of the receiver's ledger just after the first attempt
- Found by: an independent trial
- Tests: `TestAnOrderThatNeedsApprovalAfterAllWaitsForItsLastLedger`

**How it showed.** A checker flagged one order in each of three runs as having ended long before its deadline. The one whose record was kept ended as `withdrawn` with 9 s left, 1.1 s after its refund, while the last ledger had no majority.

**Cause.** The receiver's wallet turns a prompt attempt away, and another should follow once the last ledger has shown that nobody was paid. The sender's wallet waited out that ledger only for an attempt that it had called off itself.

**The fix.** It also waits when the receiver's wallet has withdrawn the attempt. No attempt follows any sooner than before.

**Cost.** Such an order stays pending, with nothing locked, until the ledger is back or its time is up.
