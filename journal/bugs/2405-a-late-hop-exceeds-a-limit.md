# 2405. A grant's limit or a bill is exceeded by a hop that is put back after the ledger has opened

- State: fixed
- Class: A
- Takes: operator's act (restore with a waiver, a blocked break or two ledgers)
- Found by: a review
- Tests: `TestNothingFromBeforeARestoreIsUsedUntilItsPaymentsAreCounted`

**How it showed.** This is item K5 of a review of 4ac16274. On real processes, a confirmed grant spent its limit again while a waived connector had the only trace of its first payment, or while that payment was blocked for want of a lost deposit.

**Cause.** [A confirmation](1246-confirmed-before-counted.md) waited only for the ledger to open.

**The fix.** An old limit or bill is not used while its account is in [arrears](../limits-after-a-restore.md). That is checked where the money moves, so it holds whenever the thing was confirmed. A restore of two ledgers meets the same rule, and has no test of its own.
A payment that was called failed, and is put back later, now becomes paid and counts against its grant.

**Cost.** While a waived connector stays away, no old limit or bill with an amount can be used. New ones can.
