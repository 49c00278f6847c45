# 3702. A ledger that waits to check its old keys is said to be down

- State: fixed
- Class: B
- Takes: a ledger from before format 4.2, whose first volumes are away at the upgrade
- Found by: an independent trial
- Tests: `TestALedgerThatCannotJudgeAKeyIsNotSaidToBeDown`

**How it showed.** An order whose key was not a UUIDv7 got `unavailable`, with the words "kenya does not answer: it is down, cut off or overloaded". The ledger was up, and paid the next order, whose key was one.

**Cause.** The wallet gave the true reason only on a ledger that had been restored, which was the only cause of that answer before the fix of [2945](2945-keys-that-no-disk-has.md).

**The fix.** An order that is dropped as `unavailable` is always told that it is not yet known what became of its key. A ledger that is down gives no answer, and so does not come this way.
