# 2686. A declined payment ends with the wrong reason, if the word of that is lost and the receiver's ledger cannot show it

- State: fixed
- Class: B
- Takes: a restart of the sender's wallet while the receiver's ledger is down
- Found by: a review
- Tests: `TestNoReasonIsMadeUpForADeclineThatNobodyCanShow`

**How it showed.** It is what remained of bug 2351. The order was refunded, and was not tried again, but its code was `withdrawn` or `deadline_passed`.
By reading, the same happened to a payment that locked in parallel if its sender's wallet was down for over a minute past the deadline, since bars are then lifted.

**Cause.** The wallet asked the last ledger whether the payment had been declined, and took no answer for a no.

**The fix.** Unless that ledger rules a decline in or out, the code is `reason_unknown`, and the message gives both causes. A universal payment past its deadline still says that its receiver may have been paid.

**Not chosen.** The order could wait for that ledger, and the first form of the test asked for `declined`. But an order must end within 5 s of its refund.

**Cost.** One more code that an application may see.
