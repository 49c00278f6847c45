# Where the console gets its facts

It must show a firm only what that firm may see, and must not slow payments.

**First try: speak the nodes' protocol.** The console held the operators' keys and a monitor's, asked replicas for their
status and connectors for their price lists, and counted payments from the wallets' event streams. It never worked well
enough to commit. I had guessed that any member may ask for a price list, but connectors answer only wallets, so they all
showed as down. A connector's own key was no way out: a second link under one name ends the first, so the console would cut off
the node that it watches. And a wallet would have had to encode every receipt for the sake of a chart.

**Chosen: each node's admin endpoint, once a second.** Tokens are enough, so the console reads no key. Rates are differences
of counts, and cost the same at any load. Events are read only for the lists, and a wallet that sends 100 in a second is left
alone for five. The prices: p99 is only a bucket's edge, and other firms' replicas are not seen at all.

Meridian's 470 nodes, in cores, from single five-second samples on a machine that was busy with other work:

| | The console | All nodes |
|---|---|---|
| Idle, nobody looking | 0.00 | 1.15 |
| Idle, one tab open | 0.26 | 1.52 |

So looking costs about 0.6 cores there, and the page fetches 133 KB a second. It has been watched up to about 450 payments a
second, and not at the full rate. On the demo network, 625 payments sent were 625 counted.

**The map** draws ledgers only. Meridian's 300 connectors lie on 58 pairs of ledgers, so each pair is one line, as thick as
its traffic and red if one of its connectors is down.
