# 501. Two frozen replicas believe a third that has lost only its incarnations, and a confirmed transfer is lost

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the fix of bug 433
- Tests: `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger`

**How it showed.** As in [bug 433](433-frozen-pair-and-empty-third.md), two frozen replicas were started elsewhere from copies, and their successors confirmed an issue of 1,000. The third replica then started without its file `incarnations`. The old pair thawed and served without the issue. It showed in 2 runs of 2 on real processes.

**Cause.** Only an unfilled disk was taken to have forgotten a successor. A filled one with no incarnations passed for one that an earlier release had written.

**The fix.** A disk that has founders, and knows no incarnation of a paused peer, is treated like an empty one: its answer does not count, and it does not learn from a paused majority. Every release that writes founders also writes incarnations. A disk with neither is still taken for an earlier release's, so one that has lost both files is believed, like the old disk in [bug 311](311-majority-started-from-copies.md).

**What it costs.** If the file is lost and the others are paused together, the ledger waits for an operator, as in [bug 457](457-lost-disk-and-a-pause.md). No format changes, and nothing is set aside.

**The tests.** The test fails without the fix, and passes with it. In one rerun on real processes, all three waited and said why.

**Since then,** successors that would make a majority [wait for their operator's word](../bound-disks.md), so nothing rests on the third replica's memory, and the rule above has gone.
