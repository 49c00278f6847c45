# 983. A wallet that still awaits a connector's prices says that no route exists

- State: fixed
- Class: B
- Takes: plain use, just after a new connector has started; or a wallet's lost disk while a connector is paused
- Found by: a tester of the fix of bug 982
- Tests: `TestAWalletThatAwaitsPricesDoesNotSayThatThereIsNoRoute`

**How it showed.** A wallet starts with an empty disk while the only connector between two ledgers is paused. For 3 s after it is ready, its quotes in atomic and universal mode get `no_route`, "no chain of connectors joins the two ledgers", and an atomic order is refused with that.
A quote in `auto` mode gets `unavailable`. Then another wallet passes on the connector's prices, and the same order gets `unavailable` too. On real processes it did so in three tries of three, and the last release does the same.
With its disk kept the order got `unavailable` at once, and with the connector awake it was paid.

The same answer comes for up to half a second after a new connector is ready, with no fault at all. The fix of [bug 982](982-guide-pays-before-wallets-have-heard.md) only has the guide wait that out.

**Promise broken.** A fault may cost time, but never a right answer (P12). No money moves, and `refused` is true. But its reason is false, and tells an application that it is no use trying again.

**Cause.** `Market.Price` asked whether any connector's prices were awaited only in `auto` mode.

**The fix.** While any connector's prices are awaited, a wallet that knows no route for even the smallest amount says `unavailable`.
An amount that is too large for a known route still gets `no_route`, which Open Payments relies on when it searches for what a budget buys.

**Cost.** A connector that stays silent hides a true `no_route` for 30 s, or for as long as the wallet reaches fewer than half of the other wallets, as it already did in `auto` mode.
Such an order waits about 5 s before it is refused. `relay pay` then warns that the payment may still go through, as it does for any `unavailable`, even if only its quote failed.

**What is left.** If another route is known, the reason for a refusal is that route's, such as `too_expensive`, though an awaited connector might have served.

**The test** withholds one connector's prices, and fails without the fix. A tester reran the first case on real processes, and got no `no_route`.
