# 2363. An order is given up 58 s before its deadline

- State: fixed
- Class: E
- Takes: its only connector pauses for 3 s
- Found by: an independent trial
- Tests: `TestAnOrderWaitsForItsOnlyConnectorThoughThatHasStalledOnce`

**How it showed.** This is finding F63. A route's only connector was paused for 3 s. An order with a minute left ended as `stalled` within 2 s.

**Cause.** A connector that stalled an attempt was barred for the rest of the order, even if there was no other way.

**The fix.** An order that has no other route goes back to such connectors, once. It waits for them as for one that is down, and locks nothing until they have said yes to a proposal.

**Cost.** A connector that says yes and stalls again holds the sender's money for one more attempt. If it stays silent, the money is back as early as it was, but the order ends only near its deadline.
