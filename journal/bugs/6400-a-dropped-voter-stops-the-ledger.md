# 6400. An entry that drops a voter outright can stop the ledger

- State: open
- Class: D
- Takes: a ledger's entry that is signed without `relay ledger replicas`, and one replica that is down
- Found by: a review (K40)
- Tests: `TestAnEntryThatDropsAVoterAndOneFaultDoNotStopTheLedger`

**How it shows.** One of three replicas is down, and the ledger serves. An entry that leaves out a second is signed and installed. In the test the ledger then confirms nothing for the 30 s that we wait, though two of its three voters are running.

**Cause.** A replica's links end as soon as it leaves the entry, and the ledger needs its vote until the change of members has committed. `relay ledger replicas --remove` takes [two steps](../membership.md) for that reason, and nothing holds another entry to them.

**The fix to try.** Keep the links between replicas until the roster has let the voter go, unless its key is revoked. To refuse the entry is not enough: every other member takes it, and a node that has missed the first step sees the same jump.
