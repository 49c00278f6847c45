# 1258. A receiver and a connector can together undo a refund that a restore has lost

- State: fixed
- Class: A
- Takes: a restore, and a hostile receiver with a hostile connector
- Found by: the attack on eras
- Tests: `TestARefundThatWasLostIsNotUndoneByALateSignature`, `TestALateSignatureChargesNobodyButOnTheOperatorsWord`, `TestAPaymentIsPutBackWhenASilentLedgerConfirmsIt`

**How it shows.** A universal payment expires unanswered in the lost window, and its sender is told `refunded`. While the restored ledger is still shut, the receiver's wallet signs for it, and a connector sends that in a `Replay`. The sender is charged.

**Cause.** An acceptance has no date, and the ledger has forgotten the refund. An honest connector's `Replay` of a payment that was made looks just the same.

**The harm** is at most what senders had ordered to that receiver, through that connector, in the lost window. Each has a receipt for what it is charged, but may have paid again under a new key. Atomic payments are safe, since their verdict stands.

**The fix.** A signature no longer charges anybody by itself. The origin probes the later hops, and its `Reinstate` is `unconfirmed` unless one stands and none speaks against it.
The ledger lists such a command as a break, which holds the key and waits for the operator's word. That also covers an escrow that the backup holds, a payment that was never forwarded,
and a later hop that the cheats have put back with the same signature. [The journal](../dating-an-acceptance.md) has the options, and the case that no rule can tell from a payment that was made.
