# 1258. A receiver and a connector can together undo a refund that a restore has lost

- State: open
- Class: A
- Takes: a restore, and a hostile receiver with a hostile connector
- Found by: the attack on eras
- Tests: `TestARefundThatWasLostIsNotUndoneByALateSignature`

**How it shows.** A universal payment expires unanswered in the lost window, and its sender is told `refunded`. While the restored ledger is still shut, the receiver's wallet signs for it, and a connector sends that in a `Replay`. The sender is charged.

**Cause.** An acceptance has no date, and the ledger has forgotten the refund. An honest connector's `Replay` of a payment that was made looks just the same.

**The harm** is at most what senders had ordered to that receiver, through that connector, in the lost window. Each has a receipt for what it is charged, but may have paid again under a new key. Atomic payments are safe, since their verdict stands.

**A way to fix it,** not built. Have the origin probe the last hop, and mark the `Reinstate` as `unvouched` if that ledger shows a refund.
