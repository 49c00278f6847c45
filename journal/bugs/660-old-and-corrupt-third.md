# 660. Two frozen replicas take the word of a third disk that is both old and corrupt, and serve without a confirmed transfer

- State: fixed
- Class: A
- Takes: an operator's act against the guide, and a rare fault
- Found by: a tester of the ledger
- Tests: `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger`

**How it showed.** As in [bug 433](433-frozen-pair-and-empty-third.md), two replicas freeze and are started from copies. Their successors confirm a transfer, and go down. The third comes back on a snapshot from before them, which is also corrupt.
All three were then ready, and the wallet answered 1,000,001 for a confirmed 1,001,001, in 2 runs of 2 on real processes. No release had this bug.

**Promises broken.** P13 and P14.

**Cause.** An attempt at [bug 457](457-lost-disk-and-a-pause.md) let a corrupt disk's file of incarnations answer paused peers. An old disk's file is sound, and knows of no successor.

**The fix.** That attempt is undone. An old disk that is *sound* is still believed, which is [bug 311](311-majority-started-from-copies.md).

**What it costs.** Bug 457's wait is back for a corrupt disk. `Standing` loses a field that no release had.

**The tests.** The test fails without the fix, and passes with it. In the case that first showed it, on real processes, the ledger now waits (one run).

**Since then,** successors that would make a majority [wait for their operator's word](../bound-disks.md), so nothing rests on the third replica's memory, and the rule above has gone.
