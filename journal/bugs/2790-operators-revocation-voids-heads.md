# 2790. To revoke the operator's key makes a ledger that has gone back disbelieve a true head

- State: fixed
- Class: A
- Takes: a majority of old disks, a change of the replicas' keys, and a revocation
- Found by: an independent trial
- Tests: `TestAHeadStopsALedgerThoughItsOperatorsKeyHasBeenRevoked`

**How it showed.** It remained of [2782](2782-heads-that-proved-nothing.md). The replicas' keys were changed, and only the operator's was revoked. The ledger had gone back, was shown a head under a former key, and served on.

**Cause.** Any later revocation was taken to mean that a replica's file, with its old keys, had been stolen.

**The fix.** A key that the head's own entry gives to the operator does not count. What is left is [2791](2791-true-head-under-a-former-key.md).

**Cost.** None.
