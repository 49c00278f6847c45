# 286. Two replicas that froze together and were both started elsewhere make a second ledger when they thaw

- State: open
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 235
- Tests: `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger`

**How it shows.** Two machines of three freeze at once, and both replicas are started elsewhere with the same keys. The old pair thaw while no newer process can be reached, and elect a leader. If the names lead back to them, the wallet answers 1 for a confirmed 1,001, and says `paid` for a payment that is gone once the successors are back. It showed in 2 of 2 runs on real processes. If they were replaced one after the other, the fence of bug 235 holds.

**Promise broken.** The brief: "Never lose data that was confirmed as saved."

**Cause.** Only a peer that answered a successor's survey can fence, and the old pair are a majority with no such peer.

**A way to fix it.** Not tried. The old pair see just what they would if the third replica had failed, when they must go on. So no rule among the replicas covers a pair that was only cut off, short of refusing to replace a majority without the operator's word that the old machines are off. For a freeze, a process that finds that it was paused for long could survey all its peers again; a ledger that is paused with one replica down would then wait for an operator. The ledger's guide warns against the step.
