# 1303. Old machines make a second ledger if the replica that stayed has lost what it knew of their moves

- State: fixed
- Class: A
- Takes: a majority that were moved in turn, their old disks starting again, a cut from the new site, and a third disk that is empty or older
- Found by: a tester of bound disks
- Tests: `TestOldMachinesWaitThoughTheThirdHasLostItsDisk`, `TestOldMachinesWaitWhateverTheOthersHaveForgotten`, `TestAnOldMachineIsExposedByAPeerThatLagged`, `TestAMoveWhileTheOthersAreDownNeedsTheOperatorsWord`, `TestASiteThatIsPutBackToBeforeAnyMoveStopsAtAMembersHead`

**How it showed.** This was what was left of [bug 1300](1300-old-machines-come-back.md). Two replicas have moved, and are cut off. Their old machines start, and the third has an empty disk.
They served, with no word from the operator, while the new site went on. The same followed if the third's log was behind an old disk's, since its word on places was then not believed.

**Promise broken.** A ledger has one history, unless its operator's word is false or a machine is cloned.

**Cause.** We first wrote that no disk within the old machines' reach has heard of the moves. That was wrong: the disk that was left last had answered the first successor's survey.
So one old disk was known to have moved, but one was allowed, since the other two made a majority that seemed to have stayed.

**The fix.** A survey that needs a moved replica's answer ends only if a majority that have stayed are *running*, or on the operator's word. Moves are counted, so the later of two reports is known without comparing logs.
The test passes as it was written. [The journal](../bound-disks.md#old-machines) has the argument, the price, and the one case that only a member's head can expose.
