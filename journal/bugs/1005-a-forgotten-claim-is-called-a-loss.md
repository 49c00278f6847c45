# 1005. A connector that is cut off for a whole horizon may log a loss for a claim that was paid

- State: open
- Class: B
- Takes: a connector that runs on while it is cut off from a ledger for longer than that ledger's horizon
- Found by: the simulator, in 3 of 2,000 seeds with `--horizon`
- Tests: none

**How it shows.** In seed 1184 at 519dc72a, a claim executed and its answer was lost. When the connector repeated it, the ledger had forgotten the escrow, and said `not_found`. The connector logged `lost money`. It had the money.
Seed 2468 has the same symptom. In seed 1860 a connector did not report a loss that it had. Neither was traced.

**A way to fix it,** not built. Read the escrow with its deadline, so that the archive answers, before calling a refused claim a loss.
