# 419. A connector that stalls one prompt payment costs two honest wallets their standing consent at the connector before it

- State: open
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestALaterConnectorCannotSpoilACorridorsStandingConsent`

**How it shows.** In the simulator, the second connector of a route never claims a prompt universal payment, of a quarter of the first connector's account. A griefer then besieges the corridor.
A payment to a merchant that accepts automatically is refused as `over_limit`, though it would go by another second connector. Without the stall it is paid. No honest party loses money.

**Promise broken.** liquidity.md: a merchant that accepts automatically is payable during a siege.

**Cause.** A connector cannot tell who stalled a prompt payment. It charges the time to the corridor and to its origin, and then serves their payments as if they might wait, until they have earned it back.

The rule has one more weakness, which has no test. Prompt payments that are refunded within 2 s cost nothing, so a stream of them can keep a corridor's share busy, and others must wait their turn.

**A way to fix it.** Not tried. Charge the corridor for each next hop apart. The origin's own allowance must then not be spent by one next hop, and a hostile origin must gain nothing by naming many.
