# 1243. A universal escrow that expires on an old disk, before the ledger is stopped, is not put back

- State: fixed
- Class: A
- Takes: an old disk put back without a word, and then a restore
- Found by: a tester of reconciling, before its release
- Tests: `TestAnEscrowThatExpiredOnAnOldDiskIsPutBackByTheRestore`

**How it shows.** The ledger ran for a moment on its old disk, and refunded the escrows that this held. The restore took those refunds as final, so a confirmed payment stayed paid on two hops of three, with no break.

**Cause.** Slots were in doubt only beyond the last cursor that the era inherited.

**The fix.** They are in doubt beyond the last that is surely kept.
