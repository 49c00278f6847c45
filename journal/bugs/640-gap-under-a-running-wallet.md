# 640. A ledger that goes back under a running wallet leaves a gap in a grant's acts, and an old disk then misses a revocation

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** A tester saw it by reading, and the tests confirm it. The ledger goes back, as with a snapshot of its machine, and the wallet is not restarted. A grant is then revoked. After an old disk, its token works. In the same way a new grant is hidden from its holder.

**Promise broken.** Even after an old disk, no revoked token works.

**Cause.** The wallet compared acts only at its start, and so wrote the revocation beyond those that were lost. At the next start the last act matched. An old disk stops reading at the gap.

**The fix.** Before the disk takes an act, the wallet reads the one before it, and mends the grant if that is not the one it knows (`closeGap`). A new place on an account's roll is checked likewise.

**What it costs.** One more read of the ledger for each payment, change of token and new grant. A grant that does nothing is still mended only at the next start: see [bug 642](642-ledger-and-disk-back-together.md).

**The tests.** Both fail without the fix, and pass with it.

**Since then.** The mechanism of this fix has been replaced, and its tests went with it. The list above has [what covers the bug now](../replaced-tests.md).
