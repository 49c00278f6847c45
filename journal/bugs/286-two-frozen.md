# 286. Two replicas that froze together and were both started elsewhere make a second ledger when they thaw

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 235
- Tests: `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger`, `TestFrozenReplicasAskWhetherTheyWereReplaced`, `TestAMajorityOfEmptyDisksDoNotServeOnAnyWord`, `TestAnOperatorGetsALedgerOutOfDoubtByTheGuide`

**How it showed.** Two machines of three freeze at once, and both replicas are started elsewhere with the same keys. The old pair thaw while no newer process can be reached, and elect a leader. The wallet answered 1 for a confirmed 1,001, and said `paid` for a payment that was gone once the successors were back.

**Cause.** Only a peer that answered a successor's survey can fence, and the old pair are a majority with no such peer.

**The fix** has a part for each side.

- A process whose clock has moved on by 2 s between two inputs ignores Raft's messages until it knows that it has not been replaced (replication/waking.go). A successor has asked every replica.
  So it is enough to hear that from them all, or from one that is in Raft and has no pause of its own to account for.
- A majority of new disks do not join a ledger that has begun, until one is started with `--old-machines-off`. This also covers old machines that are only cut off. A restore from a backup needs no flag, since it begins a new history.

Successors on *copies* of the disks, beside old machines that noticed no pause, are [bug 311](311-majority-started-from-copies.md), for which no fix is possible. A third replica that has lost its disk was [bug 433](433-frozen-pair-and-empty-third.md).

**What it costs.** A replica that was paused for 2 s, or whose clock was stepped that far ahead, drops Raft's messages for a round trip and a sync. If one replica is down and all the others are paused together, the ledger stops until it is back or an operator vouches: see [bug 312](312-restart-while-one-is-down.md).
A ledger that loses a majority of its disks now waits for its operator, where it used to go on from what was left. `Standing` has two new fields. A replica of an earlier release never counts as the one peer that is enough. Speed was not measured.

**The tests.** Without the fix the first says "the old machines have a leader, and lack a confirmed transfer". It was ported in two ways. Its new disks now get the operator's word, falsely, so that they still serve. And the freeze lasts 2 s before the successors start, since a shorter one is bug 311.
It has gained successors on copies of the disks, and checks that no read is answered. In the case that first showed it, on real processes, the old pair now stay unready and answer nothing, and the balance is 1,001 afterwards (one run).

**Since then,** successors from copies [wait for their operator's word](../bound-disks.md) too, and a paused majority waits only 1.5 s for a silent peer.
