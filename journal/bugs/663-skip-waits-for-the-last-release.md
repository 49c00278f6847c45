# 663. A leader puts off its skip for a replica of the last release, which can read it

- State: fixed
- Class: B
- Takes: an operator's act, during an upgrade and after a majority of disks are lost
- Found by: a tester of the fix of bug 530
- Tests: `TestOneBackupMayBeRestoredTwice`

**How it showed.** A majority of replicas were replaced, and a survivor was of the last release. There was no skip, and a resumed stream told of 11 of 30 new payments, as in [bug 530](530-replaced-majority-reuses-cursors.md). It showed with three replicas and with five, on real processes.

**Promises broken.** P30 and P34.

**Cause.** That release brought the entry `Restored`, of version 3, but tells its peers that it reads version 2.

**The fix.** A leader takes version 2 for enough. No other release reports it.

**What it costs.** Nothing.

**The tests.** The test fails without the fix, and passes with it. If the old replica is the one that leads there is still no skip, which is [bug 664](664-no-skip-beside-an-earlier-release.md).

**Since then** skips have been replaced by [eras](../eras.md), and a replica of an earlier release can no longer link. The tests above are those of the replacement.
