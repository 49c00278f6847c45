# 433. Two frozen replicas take the word of an empty third disk that they were not replaced, and serve without a confirmed transfer

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the ledger
- Tests: `TestTwoReplicasThatFrozeTogetherDoNotMakeASecondLedger`

**How it showed.** As in [bug 286](286-two-frozen.md), two replicas of three freeze and are started elsewhere from copies, against the guide. The successors confirm a transfer and go down, and the third replica loses its disk.
When the old pair thawed, all three said that they were ready, and the wallet answered 1,000,001 for a confirmed 1,001,001.

**Cause.** A process that was paused went on once all its peers knew of no successor, though an empty disk knows of nobody. The empty replica also filled itself from the paused pair, and would then have answered as one that is in Raft.

**The fix** (replication/waking.go). The answer of an unfilled disk that knows no incarnation of the asker does not count. And such a disk does not finish its survey while a majority of the replicas say that they were paused, and are waiting.
An *old* third disk cannot be told from a sound one, and is part of [bug 311](311-majority-started-from-copies.md).

**What it costs.** If all the other replicas are paused together for 2 s while one has an empty disk and has yet to finish a survey, the ledger waits until an operator vouches for one of them, or restarts one.
`Standing` has a new field. An empty replica of an earlier release ignores it, and does not wait.

**The tests.** Without the fix the first says that L/0 "should wait because it was paused". The second shows the way out, and that one replica which was not paused is enough.
In the case that first showed it, on real processes, all three now stay unready and say why, and the wallet gives no balance (one run).

**Since then,** successors that would make a majority [wait for their operator's word](../bound-disks.md), so nothing rests on the third replica's memory, and the rule above has gone.
