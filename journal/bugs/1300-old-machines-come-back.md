# 1300. Old machines that are switched on again make a second ledger, with no word from anybody

- State: fixed
- Class: A
- Takes: two replicas of three that were moved in turn, their old machines starting again, and a cut
- Found by: a tester of bound disks
- Tests: `TestOldMachinesThatComeBackDoNotMakeASecondLedger`, `TestOldMachinesWaitThoughTheThirdHasOnlyAnsweredASuccessor`, `TestAVoterOfTwoGoesBackToItsOldMachineOnlyOnItsOperatorsWord`, `TestAnOldDiskDoesNotMakeItsPeersSeemMoved`

**How it showed.** Two replicas move to a new site, one at a time, which needs no word. Later that site is cut off, and the operator goes back to the old machines, or those just boot.
They copied from the third and served, while the new site went on as well. In the seeded harness two thirds of one account was spent at each site.

**Promise broken.** A ledger has one history, unless its operator's word is false or a machine is cloned.

**Cause.** A disk counted as moved only if it was started in another place than its own superblock named. The disk in an old machine is exactly where it always was.

**The fix.** A starting replica also counts as moved if a voter, whose log is not behind its own, last knew it elsewhere. Each answer to a survey has all the places that its sender knows of, so two such replicas see that of each other.
Followers do not hear each other, so the leader's heartbeats carry their places, and a survey from a new place counts until the replica is heard in Raft. [Bug 1303](1303-nobody-knows-of-the-move.md) was left, and its fix replaced the comparison of logs by a count of moves.
