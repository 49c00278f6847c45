# 115. On a ledger set up by the guide, one customer's dust has all customers' universal payments refused

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgerFromTheGuideSharesItsRoomAmongCustomers`

**Seen at ccfae1d** (unit test): "eve was allowed 4096 escrows with one expiry, and ada's first is refused as over_limit"; "after 4096 last hops to eve, the connector's first to ada is refused"; 1 of 1 runs failed (deterministic); 0.3 s.

**How it shows.** `relay keygen ledger` leaves `customer_owner` empty, and the operator opens each customer's account. One customer can then use the wallet's whole share of the escrows that expire together. Escrows that pay customers count against the connector's share too. Networks from `relay init` set the field, so no other test sees this.

**Promise broken.** ledger.md: "one customer can have 2,048 with one deadline. Escrows that pay the wallet's customers are not counted".

**Cause.** `Reserves` and `payerOf` (book/due.go) know the wallet only as `b.customers.Owner`, which is that setting. When it is zero, the wallet passes for a connector.

**A way to fix it.** Have the leader put the wallet's identity in the log, since the book may not read the directory. Changing only `keygen` mends no ledger that exists, because the setting is part of its genesis, and does not pass this test. Escrows that are held when the identity arrives must be freed as they were charged, or `Room.Free` panics. Not tried.
