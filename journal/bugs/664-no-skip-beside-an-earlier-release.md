# 664. If replicas of an earlier release cannot be done without after disks are lost, lost cursors are given out again

- State: fixed
- Class: B
- Takes: an operator's act, during an upgrade and after a majority of disks are lost
- Found by: a tester of the fix of bug 530
- Tests: `TestAFalseVouchIsExposedByAHead`, `TestOneBackupMayBeRestoredTwice`

**How it shows.** As [bug 530](530-replaced-majority-reuses-cursors.md) did: a wallet that is not restarted on its own disk omits new outcomes from webhooks and resumed streams. One that is restarted still omits a former leader's tail ([bug 662](662-tail-of-a-former-leader.md)), by reading.
The test has no majority that says it can read the skip. By reading, it is the same if a replica of an earlier release already leads, has a longer log than a vouched disk, or is elected by others of its release.

**Promises broken.** P30 and P34.

**Cause.** Only a leader can log the skip, and one of an earlier release knows of no setback. A replica from before the last release would stop at the entry.

**What was tried.** [Bug 663](663-skip-waits-for-the-last-release.md) covers a follower of the last release. [Bug 721](721-earlier-survivor-leads.md) covers the case that first showed this one: a majority that is replaced by this release, beside a survivor of any.

**Why the rest is left.** There the earlier release has a majority of its own, which no change to this one can stop, or the ledger has no majority without it. To refuse it would keep the ledger down until it is upgraded. The guide says to upgrade the survivor first.

**The fix.** A replica of an earlier release can no longer link, and skips are gone. A majority that has lost its disks does not serve until `relay ledger restore` has begun [an era](../eras.md), whose entry is in the log before any leader is elected.
