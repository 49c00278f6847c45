# 2663. A lost order that an earlier release paid credits a pooled receiver twice

- State: fixed
- Class: A
- Takes: an upgrade, and then a restore from a backup that is older than it
- Found by: an independent trial
- Tests: `TestALostOrderFromBeforeAnUpgradeIsNotCreditedAgain`

**How it showed.** 4ac16274 paid a wage of 700 after the nightly backup. After an upgrade and a restore, its repeat was credited again.

**Cause.** The fix of [2330](2330-credited-twice-after-restore.md) goes by marks in the core, and that release left none.

**The fix.** An upgraded wallet reads its history once, from the latest back, and leaves the marks. A row says how far it has come. The test's first form passed without the fix, since the cursor of the postings lagged and the wage was posted again, with its mark.

**Cost.** One read of the whole history while the wallet serves, which waits at volumes that are away, and the marks in the core. It was not measured.

**What remains** is [2761](2761-an-earlier-release-left-no-trace.md).
