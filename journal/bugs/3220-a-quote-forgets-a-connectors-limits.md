# 3220. A quote ignores the `largest` and `max_hold` of a connector whose link has ended

- State: fixed
- Class: B
- Takes: a quote while a route's only connector is down or restarting
- Found by: an independent trial
- Tests: `TestAQuoteKeepsToTheLimitsOfAConnectorThatIsDown`

**How it showed.** One quote in a trial ignored `max_hold` just after its connector had restarted. With the connector killed, the test gets a price for more than `largest`, and for a deadline beyond `max_hold`. The connector would refuse both orders. Such a quote was never firm.

**Promise broken.** No payment is quoted above a pair's `largest`.

**Cause.** When a link ended, `forgetRooms` dropped the connector's `Limits` but its listing stayed, and no limits read as no limit.

**The fix.** The limits last as long as the listing that they came with. They end when a listing comes on a new link without any, as from a connector of an earlier release.

**The same mistake elsewhere.** A listing that the wallet has from its disk, or from another wallet, has no limits either. A quote waits for that connector, but used the bare listing if it could not be reached. The quote now takes another route, or is refused as `unavailable`.

**Not chosen.** A wallet could keep the limits of a connector that it has stopped watching. It would then never hear of a rise, since a refused quote wakes nobody.

**Cost.** A wallet that has restarted, or let the link lapse, gives no quote by way of a connector that is down. No order could go that way either.
