# 664. If a majority of replicas are replaced and one of an earlier release then leads, lost cursors are given out again

- State: open
- Class: B
- Takes: an operator's act, during an upgrade and after a majority of disks are lost
- Found by: a tester of the fix of bug 530
- Tests: `TestNoCursorIsGivenOutTwiceBesideAReplicaOfAnEarlierRelease`

**How it shows.** As [bug 530](530-replaced-majority-reuses-cursors.md) did: a wallet that is not restarted on its own disk omits new outcomes from webhooks and resumed streams. One that is restarted still omits a former leader's tail ([bug 662](662-tail-of-a-former-leader.md)), by reading.
It is the same while a replica from before the last release is only in touch, which is the case that the test shows.

**Promises broken.** P30 and P34.

**Cause.** Only a leader can log the skip, and one of an earlier release knows of no setback. A replica from before the last release would stop at the entry.

**What was tried.** [Bug 663](663-skip-waits-for-the-last-release.md) covers a follower of the last release. Nothing has been tried for the rest.

**A way to fix it.** The new replicas could refuse to serve, or to vote for such a peer, while a skip is due, and say to upgrade it. That would keep a ledger down that has just lost its majority. Until then, the guide says to upgrade the survivor first.
