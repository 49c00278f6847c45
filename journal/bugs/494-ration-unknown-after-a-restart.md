# 494. A replica that leads before it has heard of a ration lets dust use that up

- State: open
- Class: D
- Takes: a hostile member
- Found by: a developer of the ledger
- Tests: `TestALoneReplicaKeepsToItsRationAfterARestart`

**How it shows.** This is what remains of [bug 493](493-ration-forgotten.md). A committee's disks are at their floor, and a ledger's only replica is down while a customer's dust falls due.
It starts, and asks about up to 8,192 pieces before any notary has told it of the ration. On disks under 1 GiB that can be its whole share, and honest escrows then wait until there is space. It showed in a unit test.

**Promise broken.** P45 and P51.

**Cause.** A replica keeps a ration only in memory, and a notary with space says nothing, so silence must be taken for no limit.
By reading, a wallet has the same gap after a restart, and its word of a ration still lapses if the notaries are silent for 5 s.

**A way to fix it.** Not tried. A notary could answer each new leader with its ration or the lack of one, and the leader open only a few questions for each sender until a quorum has. That would delay large refunds after every election by a round trip.
