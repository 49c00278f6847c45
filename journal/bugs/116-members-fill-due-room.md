# 116. Ten members that pay themselves dust have nearly all customers' universal payments refused

- State: open
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestMembersCannotUseUpTheRoomForEverybodysUniversalPayments`

**Seen at ccfae1d** (unit test): "10 members hold 8184 escrows to themselves, and 93 of 100 customers are refused their only payment"; 1 of 1 runs failed (deterministic); 0.2 s.

**How it shows.** Ten members, one after another, each take half of what is left of the room for one period of expiry. A hundred customers then make one universal payment each, and seven get through. No money is at risk.

**Promise broken.** ledger.md: "Whoever sends a lot slows only itself". The threat model lists this as a known gap, and promises.md does not promise that a payment is made.

**Cause.** `hasTimeFor` (book/due.go) uses a `flow.Room`, whose reserve gives each key a 1,024th: eight escrows. The wallet is one key, so all its customers share those eight.

**A way to fix it.** Set a fixed part of each period aside for the ledger's own wallet, and let the other keys share the rest. The total must stay within what the argument for reserved claims assumes. Connectors' hops across this ledger could still be crowded out. Refusing escrows to oneself would pass the test and mend nothing, since members can pay each other. Not tried.
