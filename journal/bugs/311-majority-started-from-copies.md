# 311. If a majority of replicas are started elsewhere from copies of their disks, while the old machines are only cut off, there are two ledgers

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a developer of the ledger
- Tests: `TestTwoReplicasThatAreCutOffAndStartedFromCopiesDoNotMakeASecondLedger`, `TestAMovedMajorityWaitForTheirOperatorsWord`, `TestAVoterOfTwoMovesOnlyOnItsOperatorsWord`, `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide`

**How it showed.** A site with two replicas of three is cut off. Their operator starts both elsewhere, from snapshots of their disks and with the same keys, though the guide says never to. Both sites confirm transfers, and one account's balance is spent at each. This is what is left of [bug 286](286-two-frozen.md).
A freeze of under 2 s comes to the same, and so does one across which the machine's clock stands still.

Old machines that noticed their freeze rely on the third replica to remember the successors. So, by reading the code, they also go on if the successors are out of reach and the third comes back on a disk from before them.
An empty third disk is [not believed](433-frozen-pair-and-empty-third.md), unless one of the old machines is then restarted, or was still starting when it froze: that is a majority with old or empty disks.

**Promise broken.** The brief: "Never lose data that was confirmed as saved."

**Cause.** Neither site can learn of the other, and each sees only a fault that it must outlast.

**No fix is possible** among the replicas. Call the old processes A and B, their copies A' and B', and the third replica C.

1. A and B see just what they would if C had failed. A ledger must serve while a minority has failed, so they go on.
2. A', B' and C see just what they would if A and B had lost power and started again, since a copy has all that a process can read. A ledger must recover from that by itself, so they go on.
3. No message passes between the two groups, so neither can behave differently when both happen at once.

The same holds if only one successor has a copy and the other a new disk, which looks like a power cut that cost one disk. Any rule would have to give up 1 or 2: stop when one replica fails, or ask an operator after every power cut.
Only something that a copy does not take along could help, such as a key in the machine's hardware, or a lock service outside the ledger.

The cases that can be told apart are refused: a majority of new disks wait for the operator's word, and old machines that were frozen do not go on while the third replica is silent, remembers the successors, or is empty. The test runs the two sites as two simulated worlds with one past.

**The fix.** A copy does not take along its machine's identity, or its folder's path. So [a disk is bound to those](../bound-disks.md), and a majority that have moved wait for `--old-machines-off`. The argument above still holds for a clone that keeps both, and for a word that is false.
