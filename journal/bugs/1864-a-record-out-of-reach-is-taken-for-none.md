# 1864. An incoming payment whose record is out of reach is judged afresh

- State: fixed
- Class: B
- Takes: a record in a volume that has been moved away, its escrow in a later one that has not, and a letter's key that has since been lost or revoked
- Found by: the independent trial of the horizon
- Tests: `TestAPaymentWhoseRecordIsOutOfReachIsNotJudgedAfresh`

**How it showed.** We found this by reading, and then in a unit test. `findRecord` took `archived` for no record, and judged the payment afresh. If its letter could no longer be believed, history showed it as a plain transfer, and left out one that was refunded.

**The fix.** A page of history with such a payment is refused as `archived`. The stream holds its cursor and asks again each second. A held escrow is neither offered nor turned away.

**Cost.** Such a page needs the earlier volume too, even if the letter is still good.
