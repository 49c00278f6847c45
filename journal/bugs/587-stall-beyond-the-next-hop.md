# 587. A connector that stalls two hops further on costs two honest wallets their standing consent by that way

- State: open
- Class: E
- Family: griefers
- Takes: a hostile member
- Found by: a developer of the connector
- Tests: `TestAConnectorBeyondTheNextHopCannotSpoilStandingConsent`

**How it shows.** This is what remains of [bug 419](419-later-connector-spoils-consent.md). In the simulator, the third connector of a route never claims a prompt universal payment. A griefer then besieges the corridor.
A payment to a merchant that accepts automatically is refused as `over_limit` by the first connector, though it would go by another third. A route by another second connector would keep the privilege. No honest party loses money.

**Promise broken.** liquidity.md: a merchant that accepts automatically is payable during a siege.

**Cause.** A connector knows its next hop and the destination, and nothing between them. To it the two routes are one way.

**A way to fix it.** Not tried. The origin could give each connector a pseudonym for the rest of the route, as it does for the sender. That changes the letter.
