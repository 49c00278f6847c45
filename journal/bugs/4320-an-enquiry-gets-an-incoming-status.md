# 4320. A request for an outgoing payment's status gets that of an incoming one

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: an independent trial
- Tests: `TestAnOutgoingPaymentIsNotGivenTheStatusOfAnIncomingOne`

**How it showed.** A hub asks its gateway about a return, by the `OrgnlTxId` that its pacs.004 has. If the return never arrived, or was sent again under a new `MsgId` and rejected, the answer is `ACSC`, though the pool has not moved. So it is for a payment that the hub sends on under an incoming one's IDs.

**Cause.** The gateway answers for the incoming payment with that `TxId` unless it has an outgoing one with that very `MsgId`.

**The fix.** It answers for the incoming payment only if the request names no other message, and is not about a return of it.
