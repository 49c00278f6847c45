# 1004. A receiver that was told `paid` just before its ledger was lost is not paid after the restore, though the first hop is left

- State: fixed
- Class: A
- Takes: a restore of the receiver's ledger, within moments of a universal payment's execution there
- Found by: the outside check, in CI
- Tests: `TestAReceiverThatWasToldOfAPaymentKeepsItWhileAnyHopIsLeft`

**How it showed.** `setbacks.py --only restore:B+C:2` failed `paid_stays_paid`. It failed so again in one of 20 runs that shared one machine. The payment had executed on C 0.28 s before B and C died, and the hop on A was later refunded. No break named it.

**Cause.** The signature was on no ledger that was left, and only the receiver's wallet still knew of it.

**The fix.** That wallet sends its latest signatures to their origins when it loses its ledger, and they claim. [The journal](../in-flight-at-a-restore.md#the-last-copy-of-a-signature) has what remains if the wallet dies too. The check excuses only that case, which the run in CI does not have.

Another of the 20 runs failed because two orders had the same deadline, to the microsecond, and the check knows an order's escrows by that. Its deadlines are now unique.
