# 6400. An entry that drops a voter outright can stop the ledger

- State: fixed
- Class: D
- Takes: a ledger's entry that is signed without `relay ledger replicas`, and one replica that is down
- Found by: a review (K40)
- Tests: `TestAnEntryThatDropsAVoterAndOneFaultDoNotStopTheLedger`, `TestAnEntryThatDropsTheLeaderAndOneFaultDoNotStopTheLedger`

**How it showed.** One of three replicas was down, and the ledger served. An entry that left out a second was signed and installed. The ledger then confirmed nothing for the 30 s that we waited, though two of its three voters were running.

**Cause.** A replica's links ended as soon as it left the entry, and the ledger needs its vote until the change of members has committed. `relay ledger replicas --remove` takes [two steps](../membership.md) for that reason, and nothing holds another entry to them.

**The fix.** The replicas keep their links with such a voter until the roster has let it go, unless its key is revoked. If it leads, it hands over at once, since no caller can reach it.

**Turned down.** To refuse the entry is not enough: every other member takes it, and a node that has missed the first step sees the same jump.

**Cost.** A key that is dropped and not revoked is heard by the other replicas for as long as it has a vote. At first they kept it only in memory, which was [7994](7994-a-restart-forgets-a-dropped-voter.md).
