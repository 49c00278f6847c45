# 1303. Old machines make a second ledger if the replica that stayed has lost what it knew of their moves

- State: open
- Class: A
- Takes: a majority that were moved in turn, their old disks starting again, a cut from the new site, and a third disk that is empty or older
- Found by: a tester of bound disks
- Tests: `TestOldMachinesWaitThoughTheThirdHasLostItsDisk`

**How it shows.** This is what is left of [bug 1300](1300-old-machines-come-back.md). Two replicas have moved, and are cut off. Their old machines start, and the third has an empty disk.
They serve, with no word from the operator, while the new site goes on. The same follows if the third's log is behind an old disk's, since its word on places is then not believed.

**Promise broken.** A ledger has one history, unless its operator's word is false or a machine is cloned.

**Cause.** No disk that the old machines can reach has heard of the moves. They read just what they would after a power cut in which one disk was lost, and must then serve.

**What limits it.** A wallet or connector that has seen the new site shows a head that the old one lacks, which stops it before it answers that caller. `TestAFrozenPairThatWasReplacedStopsAtItsSuccessorsHead` shows that for old machines that thaw.
The guide says to delete the data that a replica leaves behind. A command that moves a disk, and marks the old one as given away, would close this for planned moves.
