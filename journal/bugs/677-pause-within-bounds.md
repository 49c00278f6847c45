# 677. A ledger's pause within its published bounds has an honest connector passed over

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAConnectorHasItsLeewayAgainAfterALedgersBreak`

**How it showed.** The receiver's ledger is paused for 1.3 s, which its bounds allow. The sender's wallet convicted the connector after 2 pauses of 12, on real processes.
Since the fix of [bug 512](512-outage-until-the-expiry.md) it named nobody, but still called the attempt off and avoided the hop, after 3 pauses of 5. Quotes then cost 140 in place of 102.

**Cause.** A connector's leeway ran from its incoming escrow, through the pause. A ledger that wakes answers the wallet's probe before it has committed the connector's command.

**The fix.** While the incoming escrow is held, the leeway begins anew with either ledger's service. The wallet still gives the hop up at the ledger's published bounds. That was too late for a short order, which was [bug 710](710-breaks-shield-a-stall.md).

**What it costs.** After a break, a connector that does not forward is gone round up to one leeway later.

**The tests.** The test fails without the fix. On real processes, five pauses left every quote at 102, and 24 pauses of three replicas convicted nobody.
