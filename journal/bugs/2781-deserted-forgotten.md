# 2781. A restart makes notaries forget that their committee was wound up, and a payment gets both verdicts

- State: fixed
- Class: A
- Takes: three members of four on old disks after a winding up, and then restarted
- Found by: a review
- Tests: `TestOldDisksInTurnDoNotReviveAWoundUpCommittee`

**How it showed.** It was what remained of [2540](2540-wound-up-committee-revived.md). We added a restart of the three to that bug's test. They caught up with each other, and aborted a payment that had executed.

**Cause.** A member kept only in memory that f+1 others had wound the committee up. After the restart only one was left to say so.

**The fix.** The member syncs a row when it first believes that. The case is still beyond f faults: if all three go back at once, none hears enough.

**Cost.** One new row in a notary's store.
