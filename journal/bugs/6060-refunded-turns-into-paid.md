# 6060. After a waiver or a dismissed doubt, an order that was told `refunded` can turn into `paid`

- State: open
- Class: B
- Takes: a restore, the operator's word, and a proof that comes later
- Found by: a review (K6)
- Tests: `TestAnOrderThatWasDismissedAndToldRefundedIsNotThenPaid`

**How it shows.** In the test a restore holds a paid universal escrow again, and only an absent connector has its signature. The operator waives that connector and its unknown keys, and dismisses the doubt, and the sender is told `refunded`.
The connector then returns, the operator settles its break, and the same key is told `paid`. A waiver with no dismissal has no marked test.

**Cause.** The refund is a guess, and is given as a final answer. A later proof still charges the sender, so that the connector is paid.

**What to try.** Keep the answer, and pay a proof that comes after it from the suspense account, since the operator made the guess. Or keep the order `pending` until every member that was waived has reported.
