# 1221. After a restore a receiver that was paid is told `refunded`, and its money comes as a plain transfer

- State: fixed
- Class: B
- Takes: a restore of the receiver's ledger together with the one before it, and a universal payment that is held in the backup
- Found by: the independent check
- Tests: `TestAReceiverIsToldThatAPaymentWhichIsPutBackIsPaid`

**How it showed.** `lab/check/setbacks.py --seed 12 --seconds 1 --rate 30 --only restore:A+B:0 restore:D:0 restore:C+E:0`, on 6da47af5, five times in its two double restores. `told_as_before` is the rule.
A universal payment was held in the backup, and was accepted and told as `paid` in the lost window. While the ledger reconciled, the receiver's stream and history told the same payment as `refunded`.
Its last hop was then put back, and the wallet told that as a transfer: the escrow's ID, the connector as sender, no memo, and the webhook `transfer.paid`.

The money was right on every hop, and the sender had `paid`. But the receiver's last word on the payment was `refunded`, and nothing tied the transfer to it.

**The fix.** A hop that was put back over its lapsed record was dated at the backup, which made the receiver's record seem older than the escrow, as a thief's would. It now keeps its first date. And frozen escrows lapse only 10 s after the ledger opens, so a payer that is itself being paid again has time to speak. If a waived connector or another restored ledger takes longer than that, the receiver is still told `refunded`, and then `paid` under the same ID.
