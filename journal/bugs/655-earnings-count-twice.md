# 655. A payment counts twice in the earnings when its ledger is read again

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAPaymentIsBookedOnceThoughItsLedgerIsReadAgain`

**How it showed.** After a restore, the status had 20 payments executed for 10, and twice the margin, in 2 runs of 2 on real processes. True vouches under load added one in some 1,700. The balances were right.

**Cause.** An incoming escrow that was still held after its forward had ended was taken up as at a start, and booked again.

**The fix.** A forward that is taken up in a second reading is not booked if its outgoing escrow has already settled.

**What it costs.** Such a payment is left out of the earnings if this run had not booked it, as when a second process forwarded it while our link was down. For a second claim that is refused, see [bug 708](708-completed-payment-taken-back.md).

**The tests.** The test fails without the fix. The restore that first showed it was rerun once in each mode, and the vouches under load once with three replicas and once with five. The counts were exact.
