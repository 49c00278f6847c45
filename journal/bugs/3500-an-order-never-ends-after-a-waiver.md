# 3500. An order stays `pending` for good if it is refunded while a waiver has left its key in doubt

- State: fixed
- Class: E
- Takes: a restore, and the waiver of a connector that then returns
- Found by: a review
- Tests: `TestAnOrderThatIsDismissedWhileItsKeyIsInDoubtEndsOnceItsConnectorReports`, `TestAnOperatorEndsWhatIsInDoubt`

**How it showed.** The first test of `in_doubt` on real processes dismissed an escrow while a connector was waived, and then started that connector. The order still read `pending` 20 s later. The money was back, and only a repeat of the order would have ended it.

**Cause.** A wallet ends an order by voiding its next slot. The ledger answers `unavailable` to that while a waived connector may hide the key, and the wallet then forgot the order. The simulator missed it, since its operator waives unknown keys too and its customers repeat every order.

**The fix.** An order that has made an attempt tries again each second, as it does when the ledger's disk is full. If the connector brings a proof, it ends as `paid`.
