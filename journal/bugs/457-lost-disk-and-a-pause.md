# 457. If one replica has lost its disk and both others pause for 2 s, the ledger waits for an operator

- State: open
- Class: D
- Takes: ordinary faults
- Found by: a tester of the fix of bug 433
- Tests: `TestALedgerOutlivesALostDiskAndAPauseOfTheOthers`

**How it shows.** One replica of three is down, with an empty disk. The other two are paused together for 2.5 s, and nobody is replaced. When all three run again, none is ready until one of the two is restarted. Each says why. Nothing is lost. It showed in 2 runs of 2 on real processes.

**Promises broken.** P12, P13 and P38: nodes come back by themselves.

**Cause.** The fix of [bug 433](433-frozen-pair-and-empty-third.md) brought this. The three processes see just what they see in that bug, where the paused two were replaced, and only the lost disk knew of it. We kept that fix, since going on there loses a confirmed transfer.

**A way to fix it.** With an empty disk there is none, for that reason.

**What was done.** It used to be the same with a corrupt disk. The process that sets one aside now reads its file of incarnations, and a paused replica takes its answer if that names the very process that asks.
`Standing` has a new field for it. A later process does not use that file, since another disk may have heard of a successor in between. So the ledger still waits if that replica is restarted first, or if the file is what was damaged.
`TestALedgerOutlivesACorruptDiskAndAPauseOfTheOthers` fails without this, and `TestTwoFrozenReplicasDoNotTakeTheWordOfACorruptThirdThatKnewTheirSuccessors` guards bug 433.
