# 1252. After a restore, a receiver and a connector can together undo a refund

- State: open
- Class: A
- Takes: a restore, and a hostile receiver with a hostile connector
- Found by: the attack on eras
- Tests: `TestARefundAfterARestoreIsNotUndoneByALateSignature`

**How it shows.** A universal payment is under way when the sender's ledger is restored. It is held again, expires unanswered, and its sender is told `refunded`.
A minute later the receiver's wallet signs for it, and a connector sends that in a `Replay`. The sender is charged. The same goes for any universal attempt that was refunded in the lost window, at any later time.

**Cause.** An acceptance has no date, and the origin takes one as proof that the payment was made before the restore. An honest connector that comes back after a waiver sends just the same.

**The harm** is at most the amounts that senders had ordered to that receiver. Each has a receipt for what it is charged, but may have paid again under a new key.

**A way to fix it,** not built. Once the ledger is open, mark such a `Reinstate` of a customer's hop as `unvouched`, so that it waits for the operator. Honest payments would then need the operator after each waiver.
Or have the origin ask the last hop's ledger whether that executed in time, which does not help if both were restored.
