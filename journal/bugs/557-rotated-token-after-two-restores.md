# 557. After two restores, an old disk with many acts brings a rotated token back

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestARestoreRevivesNothing`

**How it showed.** One disk has token 1 and many payments. After a restore with an older disk, the client rotates to token 2. A second restore writes only token 2 again. The first disk then writes token 1 over it, and token 2 is dead.

**Promise broken.** Even after an old disk, a rotated token does not work.

**Cause.** The fix of [bug 511](511-limit-after-restore-and-old-disk.md) took the disk's token for the later if the disk knew more acts than the ledger.

**The fix.** Each token is made from the one before, so a grant's tokens are numbered (`grant.Turn`), and the higher number stands.
A grant that an earlier release has given a token has no numbers. The later time then stands, unless the ledger's token is from the future and the ledger has fewer acts. What that leaves is in [bug 642](642-ledger-and-disk-back-together.md).

**What it costs.** A JSON field in acts and stored grants, which an earlier release skips.

**The tests.** The test fails without the fix, and passes with it. The case that first showed the bug was rerun once on real processes, and came out right.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).
