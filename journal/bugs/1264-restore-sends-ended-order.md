# 1264. A restore has the wallet send and pay an order again that had ended unpaid

- State: fixed
- Class: A
- Takes: a restore to a backup in which the order was waiting, before its deadline
- Found by: the attack on rows
- Tests: `TestARestoreDoesNotSendAnOrderAgainThatHadEnded`, `TestARestoreDoesNotSendAPaymentAgainThatHadFailed`

**How it showed.** On real processes, in both modes, an order of a batch was kept in a row when the backup was made. It was then declined, and its sender was told `refunded`. After the restore the wallet paid it, unasked. A sender that had paid another way would have paid twice.
An outgoing payment of Open Payments did the same, within its 30 s.

**Cause.** The wallet took up those rows though they were in doubt.

**The fix.** An order from a row in doubt is never sent. If reconciling has put its payment back, that is its outcome, and otherwise it ends unpaid. An order that the running wallet still has in hand goes on.
