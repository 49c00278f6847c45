# 1580. A sender is told `deadline_passed` on the word of a ledger that has lost the last hop, which is then put back

- State: fixed
- Class: B
- Takes: a restore of the receiver's ledger, and a middle connector or ledger that is away until an earlier hop expires
- Found by: an attack on the fixes of bugs 1001, 1258 and 1259
- Tests: `TestASenderIsNotToldThatNobodySignedByALedgerThatHasLostTheHop`

**How it showed.** The receiver was paid, and the last connector had claimed. The first hop was refunded, and the restored ledger showed an empty slot. The sender was told `deadline_passed`, which says that it may safely pay again. The last connector then put its hop back.

**Cause.** The wallet heeded `in_doubt` only if its own ledger had been restored.

**The fix.** After the deadline it heeds that too if the last ledger was restored under the attempt, and answers `stalled`. Before the deadline nothing has expired, and no honest connector hands back an escrow whose later hop stands.
