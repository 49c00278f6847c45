# 2795. Reconciling misses a hop that lies behind a page of stragglers on a lagging ledger

- State: open
- Class: A
- Takes: a restore, another ledger whose time lags by over a minute, and a page of hops there that all settled long after their deadlines
- Found by: a review
- Tests: `TestAHopIsFoundBehindAPageOfStragglersOnALaggingLedger`

**How it shows.** It remains of [2411](2411-reconciling-misses-hops.md). The connector is unpaid with no break, and the key can pay again. It was not shown on separate processes.

**Promise broken.** 11.

**Cause.** A pass ends at a page on which no hop's settlement or deadline is in the lost window. Neither shows when such a hop truly settled.

**A way to fix it,** not built. A pass could go back through a whole horizon, at the cost of a longer wait at every restore.
