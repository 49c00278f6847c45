# 115. On a ledger set up by the guide, one customer's dust has all customers' universal payments refused

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgerFromTheGuideSharesItsRoomAmongCustomers`, `TestEscrowsAreCountedAfreshOnceTheWalletIsNamed`

**How it showed.** `relay keygen ledger` leaves `customer_owner` empty, and the operator opens each customer's account. One customer could then use the wallet's whole share of the escrows that expire together.
Escrows that paid customers counted against the connector's share too.

**Cause.** The book knew the wallet only by that setting, so the wallet passed for a connector. The setting is part of a ledger's genesis, and cannot be changed.

**The fix.** The leader names the wallet's identity in an entry of the log, and checkpoints keep it. The book then counts its held escrows afresh, so that each is freed as it was charged.
Until that entry the old rule holds, so a log that an earlier release wrote is applied as it was.

**What it costs.** The entry and its row are new stored formats, of version 2. Each of raft's messages now says which version its sender can read, in two bytes, and the leader writes them only once every replica has said so on its present link.
So replicas can still be upgraded one at a time. After the last, a ledger cannot go back: an earlier release stops at them, and says to upgrade it. Speed was not measured.

**The tests.** Without the fix, "eve was allowed 4096 escrows with one expiry, and ada's first is refused as over_limit". With it the test passes. It is the case that first showed the bug.
The second test has escrows held across the naming, a restart and a lost disk.
A ledger of three real processes was also upgraded one replica at a time, from each of the last two releases, and issued money at every step.
A first form of the fix took any replica that has incarnations for an upgraded one. In that run it stopped both of the last release's replicas.
