# 434. One bad bit in a replica's `founders`, with a power cut, stops all three replicas

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: a tester of the ledger
- Tests: `TestDamageToOneReplicasFoundersDoesNotStopTheLedger`, `TestALogOfAnotherHistoryIsNotSalvagedForHavingDamagedFounders`

**How it showed.** The power fails when the leader has one entry that nobody else has, and a bit of its `founders` flips. It set its data aside, and all three replicas then waited for an operator, though two sound disks had all that was confirmed.

**Cause.** Since the fix of bug 204, replicas wait for a log that was set aside and goes further than theirs. Its holder would not salvage it without knowing its history, and took that only from a sound `founders`.

**The fix** (replication/salvage.go). Two more things now show that a log is of this history. One is a founder in common that is still legible in the damaged file. The other is that the log continues the live one, and has its last entry that is not empty, byte for byte.
A log that nothing ties to the history is still waited for, which is [bug 436](436-log-of-unknown-history.md).

**What it costs.** Nothing.

**The tests.** Without the fix the first says "waited 30s for every replica to serve", both for one bit and for a file of zeros. The second checks that a trial's log is not taken in either case.
In the case that first showed it, on real processes, the ledger now salvages the entry and serves in a second (one run).
