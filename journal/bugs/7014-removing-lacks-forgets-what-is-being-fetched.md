# 7014. Removing `.lacks` by the guide ends a new replica's fetch, and `may-stop` lets the other copies go

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a review, in an independent trial
- Tests: `TestRemovingTheListOfWhatIsLackingWaivesNothingThatIsBeingFetched`

**How it showed.** Old volumes had been moved away from every replica, and a new one was fetching the later ones. The guide said to remove `.lacks` if those that were moved are safe. The replica then stopped with 3 volumes of 37, and `may-stop` counted it as having all.
To replace the others so would lose the rest, as in [5170](5170-replacing-replicas-in-turn-loses-the-archive.md). We showed this with real replicas on virtual time, and not with separate processes.

**Cause.** One file listed both what no peer has and what had yet to be fetched, and it was the only record of either.

**The fix.** `.through` also lists what the replica lacks, until it has asked its peers and they had no more of it to lend. If `.lacks` is removed before then, running or stopped, the replica writes it again and goes on. A backup to a store reads both lists.

We turned down waiting for every peer to answer. A replica that is gone for good cannot be removed while the others lack something that it may have had, and to remove `.lacks` is the only way out of that.
So the operator's word still covers a part whose only holder is out of reach just then. The replica's log has the cursors that would be waived, and the guide says to check them.

**Cost.** `.through` has more lines while a replica fetches. An operator who removes `.lacks` too early must do so again.

**Why our checks missed it.** The one test that removes the file waits ten seconds first, and its peers have nothing to lend by then. The simulator, `lab/life` and `lab/check` never remove it, and the audit reads only the replicas that are left.
