# 800. A batch to a distant ledger of one replica is nearly all refunded, and an honest connector is blamed

- State: open
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestABatchToADistantLoneReplicaIsPaid`

**How it shows.** The receiver's ledger has one replica, and is 150 ms from the connector. Of a batch of 500 orders, 32 are paid, and 468 are refunded as `stalled` by the connector. No money is lost.

**Promise broken.** A wallet avoids a connector at fault, and blames no other (P33).

**Cause.** Since [bug 25](025-lone-replica-late-claim.md), a connector makes at most 32 requests of a lone replica in each round trip. It takes on more payments than that, and their escrows wait for longer than the wallet allows.
