# 1253. A payment under way whose deposit is lost is called refunded, and then pays its receiver

- State: fixed
- Class: B
- Takes: a restore that loses a deposit
- Found by: the attack on eras
- Tests: `TestAPaymentUnderWayThatWaitsForALostDepositIsNotCalledRefused`

**How it showed.** A payment was waiting for its receiver when the sender's ledger lost it, and the deposit that it came from. Its first hop could not be held again.
The ledger opened, and the sender was told `refunded`. The receiver then accepted, and was paid. A sender that pays again under a new key pays twice.

**Cause.** Only a `Reinstate` with a proof became a break, so the fix of bug 1241 did not hold this key back.

**The fix.** A wallet's hop that cannot be held again is a `blocked` break too. It is held when the money is there, replaced when a proof comes, and dropped when every connector has finished, since none then has a payment under way.
