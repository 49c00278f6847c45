# 7990. An order that was told `refunded` gets no answer after a restore, for good

- State: open
- Class: E
- Family: restores
- Takes: a universal payment that was refunded though its receiver was paid, and a restore from before that order
- Found by: a review
- Tests: `TestARefundedOrderThatTheBackupLacksIsToldRefundedAgain`

**How it shows.** The sender is not charged. But ten minutes after the operator has settled the connector's break, a read of the key still waits, and the wallet sends its ledger a `Void` each second, which is refused as `unavailable`. Promise 7 says that every order ends.

**Cause.** Two fixes meet. By that of [5491](5491-a-refunded-order-is-charged-after-a-restore.md), the wallet ends the order again with a `Void`. By that of [7940](7940-an-untraced-payment-pays-again.md), the ledger takes nothing under a key whose empty slot an `unpaid` break names, even once that is closed.

**What to try.** Let through a `Void` that names the break's own payment. Any other must still be refused, or a repeat of a payment with no stub would be told `refused` though it was paid.
