# 2782. A ledger that has gone back serves on if it lost under a second, or its keys have changed

- State: fixed
- Class: A
- Takes: operator's act; rare
- Found by: a review
- Tests: `TestALedgerThatHasLostOnlyItsLastMomentStops`, `TestAHeadStopsALedgerThoughItsKeyHasBeenChanged`, `TestAFormerKeyStopsNoLedgerUnlessItWasAReplicasAndIsNotStolen`

**How it showed.** These are two cases of item K12. The witness refused the ledger, but every other member was served without the lost payments.

**Cause.** A leader signed a head only once a second, and believed only the keys in its present entry.

**The fix.** A leader signs each head that it gives out. A member keeps, with the head, the ledger's own entry that listed its key, and shows that if the key is no longer listed.

A former key is not believed if the ledger has revoked any key since, because old keys stay in the file that was stolen. That must stay so, or a thief could stop the ledger at will. The ledger logs such a head, and counts it in `revoked_heads`.

We also weighed a MAC under a secret in the log, which is cheaper. But any backup would hold that secret, and no revocation would end it.

**Cost.** One signature for each round that answers a caller after a new entry, and about 100 more bytes with each head. `lab/cost` stays within its budgets. It was not timed.

**What was left** is in [2790](2790-operators-revocation-voids-heads.md) and [2791](2791-true-head-under-a-former-key.md).
