# 494. A replica that leads before it has heard of a ration lets dust use that up

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: a developer of the ledger
- Tests: `TestALoneReplicaKeepsToItsRationAfterARestart`

**How it showed.** This was what remained of [bug 493](493-ration-forgotten.md). A committee's disks were at their floor, and a ledger's only replica was down while a customer's dust fell due.
It started, and asked about up to 8,192 pieces before any notary had told it of the ration. On disks under 1 GiB that could be its whole share, and honest escrows then waited until there was space. It showed in a unit test.

**Promise broken.** P45 and P51.

**Cause.** A replica keeps a ration only in memory, and a notary with space says nothing, so silence was taken for no limit.

**The fix.** A replica that leads within a second of joining presumes a ration of 512 questions, shared among the senders. A notary's own word replaces that. So does its silence for three readings after it has answered an echo, or 5 s without an answer.
We first meant to have notaries answer each new leader, but an earlier release's would not.

**Cost.** After such a start, a sender with hundreds of overdue escrows has the rest asked about a second later.

**Not tried.** By reading, a wallet has the same gap after a restart.

An independent review did not find that gap, and neither has been shown by a run.
