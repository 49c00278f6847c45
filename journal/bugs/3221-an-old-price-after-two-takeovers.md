# 3221. After two takeovers and a restore, a connector pays out at a price that it had withdrawn

- State: open
- Class: A
- Takes: a rise in price that comes with a takeover, no payout on that pair afterwards, a second takeover, a restore, and a payer that cheats
- Found by: a review
- Tests: `TestAPriceThatATakeoverEndedStaysEndedAfterAnother`

**How it shows.** A connector's standby takes over with a fee of 40. A cheat then pays the connector 102 for a payout of 100, and executes that escrow itself. The first node takes over again, and the outgoing ledger is restored.
The connector takes the payout for one that the restore lost, and makes it. Without the second takeover it refuses, with `price_too_low`. This was shown in the simulator, and has not been tried on real processes.
It loses the difference between the two prices, on what a cheat pays in during the rest of the old trace's ten minutes.

**Promise broken.** An honest connector never loses money.

**Cause.** It is the cost of the fix of [3070](3070-a-standbys-list-ends-a-trace.md). Only the process that traced a price writes that it has ended. A node that takes over does not, and relies on the time at which it became active (`inForceBy`, in `prices/trace.go`). The next takeover forgets that time.

**What would mend it.** A node that takes over could write each pair's price at once, whether or not it makes a payout. That has not been built.
