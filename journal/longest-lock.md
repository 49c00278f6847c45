# The longest lock

**Problem.** In universal mode the sender's escrow expires one connector's gap later for each hop, and each connector names its own gap.
Wallets took any gap up to 5 minutes, so five connectors could keep a sender's money for 25 minutes after a 30 s deadline. The sender was not asked.

**Decision.** An order has a `max_lock_ms`: how long after the deadline its first escrow may expire. A quote shows the route's own lock
and that limit. The search looks for the cheapest route within it. The default is the wallet's `max_lock`, 2 minutes, because that is the
first round figure that covers six hops under every set of bounds that we run:

| Bounds | worst | gap | Lock over six hops, by the [sum](timeouts.md) |
|---|---|---|---|
| Quick commits, connectors restart in 1 s | 1.9 s | 4.8 s | 26 s |
| What `relay keygen` writes | 2.35 s | 9.7 s | 51 s |
| Commits of 3 s | 5.65 s | 12.3 s | 67 s |
| Connectors may be down for 15 s | 1.9 s | 19.8 s | 101 s |

`relay up` and `relay bench` know the network's bounds, and write a larger `max_lock` if six hops need one.

## Options

- **A default computed from the directory's bounds.** It would need no setting, but the slowest ledger in the directory would then choose
  everybody's default, and connectors' downtimes are not published there.
- **Find the cheapest route, and refuse if its lock is too long.** Then one cheap connector with a long gap blocks its corridor.
- **A limit on each gap.** It refuses one hop with a gap of 30 s, and allows five of 24 s.
- **Carry the sum of gaps in the search,** beside cost, hops and trust. We built this, and a test compares it with brute force.

That opened a hole of its own. The search keeps 64 partial routes for each ledger, and one price list can offer 256 that each trade
a cent for a millisecond. They would fill those places and crowd out the honest route. So once a ledger has 8 partial routes,
gaps are compared only in twelfths of the limit. The price is that a crowded search may miss a route that is close to the limit.

The limit that applies is saved in the escrow's note, like the deadline, so a later attempt keeps to it after a restart with another default.
An atomic escrow has no expiry, and so no such limit: it waits for its verdict.

**Connectors** were already safe. `max_hold` is checked against the escrow and letter that really arrive, and not only against the
proposal. `TestNobodyCanLockOurMoneyBeyondMaxHold` now pins that.
