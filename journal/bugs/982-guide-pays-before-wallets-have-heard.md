# 982. The connector's guide can pay before the wallets have heard of the connector

- State: fixed
- Class: E
- Takes: plain use
- Found by: a run of the README's test command on two cores
- Tests: `TestTheGuidePaysThroughAConnectorThatIsSlowToStart`, `TestFirmsAssembleAndChangeANetworkByTheGuides`

**How it showed.** `TestFirmsAssembleAndChangeANetworkByTheGuides` failed once. `relay admin wait` had said that the new connector was ready, and the guide's next command, a payment through it, was refused with `no_route`. No money moved.

**Cause.** A connector is ready when it has caught up with its ledgers. It dials no wallet: they dial it, and pause for up to half a second between tries while it is absent.
The guide took "ready" to mean that wallets had its prices. That held only because the connector usually listens before their pauses have grown.

**The fix** is to the guide, which now waits a second before it goes on. A connector cannot wait for the wallets itself, since any of them may be down.

That the wallet gave `no_route` as its reason meanwhile was [bug 983](983-no-route-while-prices-are-awaited.md).

**The tests.** The new one starts the connector 2 s late. It failed in 14 runs of 20 without the fix, and in none of 20 with it. The old one is unchanged.
