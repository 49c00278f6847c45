# 2140. As a siege begins, its wallet refuses payments on other corridors that wait for their receivers

- State: fixed
- Class: E
- Takes: a griefer with thousands of new accounts a second at one wallet
- Found by: the simulator
- Tests: `TestASiegeThatBeginsCostsOtherCorridorsNothing`

**How it shows.** In the first 6 s of a simulated siege, 34 to 124 of 300 orders to another ledger were refused as `busy`. Their keys stayed free. Payments to accounts that accept automatically were all paid there, but on real processes that were short of CPU [3% of them were refused](../siege-or-surge.md#on-real-processes).
701b10d5 queued such orders for up to 5 s.

**Cause.** The gate knows of a siege only once connectors are full. Until then the griefer's orders share one backlog with everybody's.

**What was tried, and kept.** The gate counts its backlog by destination. While one has most of it, an order to another that finds no room goes into the second backlog, as a prompt one does. Such orders get only half of their destination's share there, so a griefer with two destinations leaves the merchants their places.
All 300 orders were then paid in each of the four simulated sieges, and we called the bug fixed. Real processes were not run again.

**That was one lucky seed.** An unrelated change made the test fail in CI. Where the connector is the bottleneck, four of six other seeds still refuse 47 to 86 orders. With the whole share in place of half, one of the six does, but merchants would lose their protection. The test now runs five seeds.

**Cost.** Two changes of a map for each order that is taken while others wait. It was not timed.

**With credits.** [They](../credits.md) replace the backlog by destination, and did not close it. On the first seed, 7 to 31 of the 300 orders are still refused, since a lane that is new has earned no credits.

**The fix.** In an overload, a lane that is asked for under half of an equal share of what the wallet pays [needs no credits](../stalls-and-surges.md). All 300 orders are now paid within a second in each of the twenty simulated sieges. Just before, 16 of them refused 5 to 36.
