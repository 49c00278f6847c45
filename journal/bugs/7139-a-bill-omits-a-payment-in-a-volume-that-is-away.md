# 7139. A bill shows too little while its payment is in a volume that is away

- State: open
- Class: B
- Takes: Open Payments stopped during a payment, and that time's volumes moved away before it runs again
- Found by: a review
- Tests: `TestABillDoesNotShowTooLittleWhileItsPaymentIsInAVolumeThatIsAway`

**How it showed.** Only in a test so far. A bill has accepted an offer, and the payment ends in a volume that is away before it has been counted. The bill shows a `receivedAmount` without it, and no doubt, until the volume is back. The payment keeps its room, so the bill is not overpaid.

**Cause.** An accepted offer whose end has not been read is taken to be under way, however long the count has waited (7138).

**Ways to fix it,** not tried. While the count waits for volumes, a read or a list could show `inDoubt` for a bill with an offer that was accepted before the gap's end, or answer 503.
