# 1526. A freeze is refused while the ledger's disk is short

- State: fixed
- Class: E
- Takes: a ledger that is short of space
- Found by: a tester
- Tests: `TestALedgerAtItsFloorStillFreezesAnAccount`

**Cause.** It counted as new work. When space came back, the account's own orders could come before the repeat of the freeze.

**The fix.** A freeze is taken, and so is the opening of the float that records it. At the floor only an active account can be frozen, which bounds the space.
