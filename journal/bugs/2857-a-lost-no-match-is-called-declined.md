# 2857. A payment for an account's earlier holder ends as `declined`

- State: fixed
- Class: B
- Takes: an account that changes hands while a named payment is on its way, and a lost message
- Found by: a review
- Tests: `TestAPaymentForAnEarlierHolderIsNotCalledDeclined`

**How it showed.** With the `no_match` of [2841](2841-a-named-payment-reaches-the-next-holder.md) lost, the sender was told "the receiver declined", though nobody had been asked.

**Cause.** As in [2805](2805-an-unoffered-payment-is-called-declined.md), a payment that arrived and came back early was taken for a declined one.

**The fix.** No decline is inferred of a payment that names its receiver, or of a return. It ends as `reason_unknown`.

**Cost.** One that was really declined gets that code too, if the word of it is lost.
