# 2950. A replica serves a trial's archive as history if it took that over before the upgrade

- State: fixed
- Class: B
- Takes: under an earlier release, a replica emptied beside the archive of a trial that ran after the ledger was founded
- Found by: a review
- Tests: `TestATrialsArchiveIsNotServedThoughItWasTakenOverBeforeTheUpgrade`, `TestNamelessVolumesThatLeadToTheStoreAreReadAtOnce`, `TestAPeerProvesTheNamelessVolumesThatAReplicaHadFetched`, `TestNamelessVolumesThatNothingProvesWaitForTheOperator`

**How it showed.** It remains of [2792](2792-later-trials-archive-believed.md). The history has the trial's records. The test puts the trial's volumes beside a store that has caught up. It was not shown on separate processes.

**Promise broken.** 8.

**Cause.** Those seals name no history, their dates fit, and nothing on the disk says that the store once began empty.

**The fix.** A nameless volume is [not read until it is proven](../earlier-releases.md). The proof was in its seal all along: a digest covers all the history before it, so a volume is the ledger's if the replica's store, or a proven volume, follows from it.
A peer that has proven a volume proves it for the others, with no copying. For the rest, reads get `archived` until the operator runs `relay archive adopt --vouch`.

This replaces three guesses, which are deleted: by a volume's date, by the file `inherited`, and by the second line of `.through`.
