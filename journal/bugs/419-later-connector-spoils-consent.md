# 419. A connector that stalls one prompt payment costs two honest wallets their standing consent at the connector before it

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: a review of the known gaps
- Tests: `TestALaterConnectorCannotSpoilACorridorsStandingConsent`, `TestAPartyThatStallsSpoilsOnlyItsOwnWays`

**How it showed.** In the simulator, the second connector of a route never claims a prompt universal payment, of a quarter of the first connector's account. A griefer then besieges the corridor.
A payment to a merchant that accepts automatically is refused as `over_limit`, though it would go by another second connector. Without the stall it is paid. No honest party loses money.

**Promise broken.** liquidity.md: a merchant that accepts automatically is payable during a siege.

**Cause.** There were two. A connector cannot tell who stalled a prompt payment. It charged the time to the corridor and to its origin, and then served their payments as if they might wait.
It also put the receiver in debt, and so ranked the merchant as `suspect`, though no customer can delay a prompt payment.

**The fix.** The time is charged to the *way:* the origin, the next hop and the destination. An origin's ways to one destination share a deeper bucket, as do those by one next hop, so that no one party can empty the origin's.
A refund in the prompt class still costs the receiver its credit, but puts it in no debt.

**What it costs.** The origin's bucket holds 47 s of the account, where it held 26 s. It fills as fast as before. So a hostile origin keeps 3.7% of an account idle over its first hour, where it kept 2.9%.
A hostile destination that is reached by several next hops can likewise stall for 26 s, where it had 5 s. No format changes. The benchmark's sieges were not rerun.
A connector that stalls further on is [bug 587](587-stall-beyond-the-next-hop.md).

**A lead.** Prompt payments that are refunded within 2 s cost nothing, so a stream of them can keep a corridor's share busy, and others must wait their turn. No test shows a payment lost to that.

**The tests.** The first is the case that showed the bug. It now also pays 200, since the siege leaves room for 100 even without the privilege. It fails without either part of the fix.
In the second a hostile next hop, destination or origin stalls all that it can for an hour, and honest ways must keep the privilege.
