# 457. If one replica has lost its disk and both others pause for 2 s, the ledger waits for an operator

- State: fixed
- Class: D
- Takes: ordinary faults
- Found by: a tester of the fix of bug 433
- Tests: `TestALedgerOutlivesALostDiskAndAPauseOfTheOthers`, `TestALedgerOutlivesACorruptDiskAndAPauseOfTheOthers`

**How it showed.** One replica of three is down, with an empty or corrupt disk. The other two are paused together for 2.5 s, and nobody is replaced. When all three run again, none is ready until one of the two is restarted. Each says why. Nothing is lost. It showed in 2 runs of 2 on real processes.

**Promises broken.** P12, P13 and P38: nodes come back by themselves.

**Cause.** The fix of [bug 433](433-frozen-pair-and-empty-third.md) brought this. The three processes see just what they see in that bug, where the paused two were replaced, and only the lost disk knew of it. We kept that fix, since going on there loses a confirmed transfer.

With an empty disk there was no other way, for that reason.

**What was tried.** For a corrupt disk, we had the process that sets it aside answer from its file of incarnations. A paused replica took that answer if it named the very process that asked.
That ended the wait, but a disk that is both old and corrupt gives the same answer, and lost a confirmed transfer ([bug 660](660-old-and-corrupt-third.md)). Nothing on such a disk says that it is old, so the change was undone.

**The fix.** The paused two could have been replaced only by a majority of moved disks, which now [wait for their operator's word](../bound-disks.md). So they no longer need the third to remember, and go on when it has answered, or has been silent for 1.5 s.
