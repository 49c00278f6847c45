# 5470. A paid order turns into a refunded one when a waived connector returns

- State: fixed
- Class: A
- Takes: restores of both ledgers of a universal payment, a waiver, and the settling of its doubt
- Found by: an independent trial (G47)
- Tests: `TestAPaidOrderStaysPaidThoughItsLastHopWasRefundedAsInDoubt`, `TestADeclinedOrderWhoseLastHopWasDismissedEndsOnItsOwnOperatorsWord`

**How it showed.** Only the receiver's backup held a hop of a payment that both ends had been told was paid. Its connector was waived, and the receiver's operator paid the doubt from the suspense account, as the guide says. The connector returned. The sender was never charged, its key said `refunded`, and the suspense account was never repaid. Three members had the signature.

**Cause.** Settling a doubt refunds the frozen hop, and its ledger still marks that as in doubt. The connector read only the state. It told the origin of a plain refund, and the origin ended the order without looking for a signature.

**The fix.** A hop that is in doubt is treated in one way, whether it is frozen or refunded. The connector sends its stub and seeks its signature, and the origin holds the key and seeks its own. Only a refund that is not in doubt ends an order. No message or rule of the ledger's has changed.
A review also named the wallet's discarding of a signature when its own first hop is refunded. That is not this bug's cause, and is left: the sender has been told `refunded` by then, and the connector's copy still lists a break.

**Cost.** If such a payment was truly never made, the sender's operator must now dismiss it too, and its key is `unavailable` until then.

**Why the checks missed it.** `lab/life` and `lab/check` waive nobody. The simulator does, but its audit ends doubts at the close of a run, and no story had a connector return after that with only a refund to show. The model had no step in which a refund ends an order. It now has, and fails with `REFUND_IN_DOUBT`.
