# 2811. `firm_ms` answers `unavailable` on six ledgers with long names

- State: fixed
- Class: B
- Takes: names of some 50 letters along the longest route
- Found by: an independent trial
- Tests: `TestTheLongestRouteHasRoomForItsPledges`

**How it showed.** The quote was refused because "a party does not answer", though all did.

**Cause.** The pledges of [bug 2561](2561-a-firm-quote-and-a-lost-disk.md) were part of the order, so they had to fit the room that a note has for a quote's ID.

**The fix.** An order is known by its quote's ID without the pledges, and an ID may be long enough for any. A note has them only if they fit.

**Cost.** Where they do not fit, a wallet that restarts during the order no longer has them. That matters only if a connector has also lost its disk and changed its price, and the order is then refused as `price_moved`.
