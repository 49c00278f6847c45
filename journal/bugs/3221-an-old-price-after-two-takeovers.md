# 3221. After two takeovers and a restore, a connector pays out at a price that it had withdrawn

- State: fixed
- Class: A
- Takes: a rise in price that comes with a takeover, no payout on that pair afterwards, a second takeover, a restore, and a payer that cheats
- Found by: a review
- Tests: `TestAPriceThatATakeoverEndedStaysEndedAfterAnother`

**How it shows.** A connector's standby takes over with a fee of 40. A cheat then pays the connector 102 for a payout of 100, and executes that escrow itself. The first node takes over again, and the outgoing ledger is restored.
The connector takes the payout for one that the restore lost, and makes it. Without the second takeover it refuses, with `price_too_low`. This was shown in the simulator, and has not been tried on real processes.
It loses the difference between the two prices, on what a cheat pays in during the rest of the old trace's ten minutes.

**Promise broken.** An honest connector never loses money.

**Cause.** It is the cost of the fix of [3070](3070-a-standbys-list-ends-a-trace.md). Only the process that traced a price writes that it has ended. A node that takes over does not, and relies on the time at which it became active (`inForceBy`, in `prices/trace.go`). The next takeover forgets that time.

**The fix.** Each run of a connector leaves a sealed mark on each of its ledgers, which ends every price that an earlier run traced there. The mark is written again if the ledger refuses it, or is restored.
It costs one write to each ledger at each start or takeover. The new run traces a price again with its first payout, so no honest payment is left without one.

**Not chosen.** A node that takes over could write each pair's price at once. That is a write for each pair, and misses a pair that it no longer has.

**What failed.** The first form also marked a ledger whose cursor was zero. Wallets then took a new ledger for a used one, and a third of the simulator's plain seeds failed.
