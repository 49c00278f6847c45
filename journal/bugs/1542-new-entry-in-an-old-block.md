# 1542. An entry that the last release skipped counts after an upgrade, so the replay gives other pages

- State: fixed
- Class: A
- Takes: one faulty notary that knows the next release's format, and an upgrade
- Found by: reading the code of batches
- Tests: `TestAnEntryThatTheLastReleaseSkippedIsSkippedAgain`

**How it showed.** 701b10d5 skips an entry of version 2. An upgraded member replays the blocks since its last checkpoint, and counted such an entry, which filed a page that its disk did not have.
A member halts when its replay contradicts its disk, so the committee would have needed a winding up. The test shows the extra page, and does not run an upgrade.

**Cause.** The count told the releases apart by each entry's version, which its author chooses. Nothing in the log said under which release a block was decided.

**The fix.** The nonce of each new life begins with a mark. Until f+1 members' lives have it, a block counts by the old rules, and only entries of version 1 are read. One of those f+1 is honest, so no block of the old release can follow, if every old member was stopped before any new one started. The upgrade requires that.
An entry with no batches is logged as version 1, so members can begin their lives. The checkpoint already had the nonces, and is unchanged.

A height noted by the migration would not do, since members stop at different heights.
