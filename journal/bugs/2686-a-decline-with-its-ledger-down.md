# 2686. A declined payment ends with the wrong reason, if the word of that is lost and the receiver's ledger cannot show it

- State: open
- Class: B
- Takes: a restart of the sender's wallet while the receiver's ledger is down
- Found by: a review
- Tests: `TestADeclinedPaymentEndsAsDeclinedThoughItsLastLedgerIsDownToo`

**How it shows.** It is what remains of bug 2351. The order is refunded, and is not tried again, but its code is `withdrawn` or `deadline_passed`.
By reading, the same happens to a payment that locked in parallel if its sender's wallet is down for over a minute past the deadline, since bars are then lifted.

**Why it is open.** An order must end soon after its refund, and nobody who knows the reason can be asked. It needs a code of its own for a reason that is unknown, which was not built.
