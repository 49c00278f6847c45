# 2424. Nothing deletes archives, so a disk fills in the end and its ledger refuses work

- State: fixed
- Class: D
- Takes: plain use
- Found by: a review
- Tests: `TestReplicasShareOneCopyInAStoreAndServeItsHistory`, `TestArchivesOutliveKillsOfNodesAndOfTheirStore`, `TestTheOperatorIsToldDaysAheadAndOnlyOfADiskThatFills`

**How it showed.** This is item K24 of a review of 4ac16274, which read the journal and ran nothing. Disks fill in the end and the ledger refuses work, and any customer can write for free.

**Cause.** Nothing deletes archives; by design. Sources: README.md.

**The fix.** An archive can be [in an object store](../object-storage.md), and a node then deletes what it has read back from there. With no store nothing is deleted, and the operator is told two weeks ahead.

**What is left.** A customer can still write for free, which is now [bug 4200](4200-refused-orders-cost-nothing.md). That has this bug's first test, unchanged.
