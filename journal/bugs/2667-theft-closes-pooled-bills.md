# 2667. A pooled account's bill cannot be confirmed after a theft, though nothing was restored

- State: fixed
- Class: E
- Takes: a wallet's key that is revoked as stolen
- Found by: an independent trial
- Tests: `TestAPooledAccountsBillCanBeConfirmedAfterATheft`

**How it showed.** The bill took no payments, and `relay confirm` passed over it. No release had this bug.

**Cause.** The fix of [2654](2654-pooled-limit-after-restore.md) keeps such a bill in doubt for good, and took every doubt for a restore's. That of bug 1268 added another kind.

**The fix.** The rule applies only on a ledger that has been restored.

**Cost.** On such a ledger, a later theft still closes a pooled account's bills, which must be made again.
