# 7427. After a theft, an idle gateway needs old volumes of the archive again

- State: open
- Class: D
- Takes: a wallet's key is revoked while an old volume is away, its pool is then idle, and a newer volume is moved away
- Found by: an independent trial
- Tests: `TestACoreIsToldHowFarItHasEveryPaymentAfterATheftThoughAVolumeIsAway`

**How it showed.** The trial suspected it from reading. After a revocation, with a volume away that was older than the pool, each look-up of the pool had the cursor 0. Payments were still posted. We did not run a gateway through it, but its cursor then moves only with its pool's commits, which is how 7409 came about.

**Cause.** A thief may have moved the wallet's cursor, so the wallet tells the core of all history again, from zero. Until it has read all of that, it cannot say that the core has been told of everything up to any cursor.

**Why it is open.** The record of where the pool began is in the same rows, so the thief could have moved that too. A sound fix has the look-up say from where the wallet has followed without a gap, which changes the contract. Until then, bring the volume back once after a theft.
