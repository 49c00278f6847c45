# 1252. After a restore, a receiver and a connector can together undo a refund

- State: fixed
- Class: A
- Takes: a restore, and a hostile receiver with a hostile connector
- Found by: the attack on eras
- Tests: `TestARefundAfterARestoreIsNotUndoneByALateSignature`

**How it showed.** A universal payment is under way when the sender's ledger is restored. It is held again, expires unanswered, and its sender is told `refunded`.
A minute later the receiver's wallet signs for it, and a connector sends that in a `Replay`. The sender is charged. The same goes for any universal attempt that was refunded in the lost window, at any later time.

**Cause.** An acceptance has no date, and the origin took one as proof that the payment was made before the restore. An honest connector that comes back after a waiver sends just the same.

**The fix.** Once the ledger is open, such a proof charges nobody. It is a `blocked` break, which `settle --all` leaves out unless it is given `--unvouched`. A hop that is still held is paid as before.

**What it cost.** The universal payments of a connector that was waived needed the operator's word when it came back. Since bug 1258's fix they do so only if their slots are closed.

**What remains** is [bug 1258](1258-lost-refund-undone-while-shut.md).
