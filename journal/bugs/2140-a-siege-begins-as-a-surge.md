# 2140. As a siege begins, its wallet refuses payments on other corridors that wait for their receivers

- State: open
- Class: E
- Takes: a griefer with thousands of new accounts a second at one wallet
- Found by: the simulator
- Tests: `TestASiegeThatBeginsCostsOtherCorridorsNothing`

**How it shows.** In the first 6 s of a simulated siege, 34 to 124 of 300 orders to another ledger were refused as `busy`. Their keys stayed free. Payments to accounts that accept automatically were all paid there, but on real processes that were short of CPU [3% of them were refused](../siege-or-surge.md#on-real-processes).
701b10d5 queued such orders for up to 5 s.

**Cause.** The gate knows of a siege only once connectors are full. Until then the griefer's orders share one backlog with everybody's.

**A way to fix it.** Not tried. Destinations could share the first backlog, as they do the second.
