# 2657. A repeat of a payment with no quote pays twice if it is signed anew

- State: fixed
- Class: A
- Takes: a lost answer
- Found by: a review
- Tests: `TestARepeatThatIsSignedAnewPaysOnce`, `TestARepeatThatIsSignedAnewAfterARestorePaysOnce`

**How it showed.** The guide warned that each new signature is a new payment. The official client signs every call anew, so the plain way to repeat a request paid twice.

**Cause.** The payment's ID came from the signed bytes alone. The specification has no idempotency key, and says nothing of repeats, so a repeat and a second like payment are the same request.

**The fix.** A request with the same client, account, bill, amount and metadata gets [400 `possible_repeat`](2661-like-payment-called-made.md), until the client has read or listed the first payment or that has failed. A client that has read it has not lost its answer, and so means another.
The digest of those fields ends the payment's ID, so the rule also holds for a payment that reconciling puts back. One that only a bank's core has kept is [2660](2660-resigned-repeat-debits-twice.md).

**Other ways.** A window of some minutes would fail just when the wallet is down for longer, and would refuse clients that follow the guide. A header with a key would help only those who send it.
Answering 201 with the first payment would tell a client that meant two that both were made.

**Cost.** A client that streams equal payments to one bill and never reads them, as Web Monetization's extension does, must now vary their `metadata`. A refusal can be mended, and a second payment cannot.
Each payment with no quote has one more row until it is read, and its first read is a write.
