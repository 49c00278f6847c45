# A line that is shared, or collapses

**The problem.** [A window sized in time](claims-on-a-line.md) left two ways to lose a claim. Wallets' proposals had no window, and the watchdog took the queue that they made for a cut ([1304](bugs/1304-shared-slow-line.md)).
And a window that a fast line had proven was already in the router when the line slowed ([1305](bugs/1305-line-collapses-in-use.md)).

**The decision.** The operator states a slowest line, 56 kbit/s by default. While universal money is at stake, the connector shares out what such a line carries in time, and tells its leaders and wallets with a `Narrow` (`connector/lines.go`, `node/strait.go`).
Between a connector and a replica, a silent connection ends only once a later knock is answered first, which a queue never allows, or after 4 s (`link/silence.go`).

**The table.** Real processes and real TCP, seven or eight networks at once on four cores. Each cell gives the runs, and the seconds from the acceptance until the connector was paid. The first two tests allow 3.9 s.

| At 56 kbit/s | The knock alone | The bound alone | Both |
|---|---|---|---|
| Two ledgers share the line | 6: 0.5 to 1.2 | 4: 3.1 to 5.3 | 11: 0.4 to 3.0 |
| Wallets and notaries too | 6: 1.9 to 7.9 | 3: 1.7 to 6.8 | 12: 1.2 to 2.6 |
| It collapses under 500 payments a second | 2: both lost, behind 192 and 260 KB | 1: 3.7 | 4: 2.3 to 2.7, behind 12 to 14 KB |

After a collapse to 200 kbit/s the claim took 0.5 and 0.9 s. Six more runs of the bound alone are left out: a build starved them, and their lines were idle.
Our first comparison showed no difference at all. These tests build the nodes from the tree, so all three columns had run the same program. Those runs are counted under "Both".

**What it costs.** `corridor` in universal mode, at 4 million an hour on four cores, paid everything with the default and with the bound lifted. In two runs of each, the p99 was 176 and 216 ms against 248 and 180, and the CPU 2.1 ms a payment in all four.
Six ledgers on two continents, at 250,000 an hour, had a median of 221 ms either way. `world-universal` at 2 million an hour, on 32 cores, had a p50 of 714 ms and a p99 of 1,499 with the default, against 849 and 1,854 at 701b10d5.
Higher rates over a distance were not measured. In the simulator, the batches to a distant ledger are paid as before.

## Options

- **A bound at all times** would cost every atomic payment over a distance. So it holds only while something is at stake, and it grows with the time left until the first outgoing expiry. A payment that is parked for an hour costs nothing until its last minutes, and bug 801's test passes as it was.
- **Counting the kernel's acknowledgements,** in place of the leader's, would make the bound free in one machine room. It needs a poll of each socket, and a queue in the link that news can pass. It was not built.
- **Clamping the receive window** needs no message. But a sender whose segments are larger than the new window stalls, and macOS has no such clamp. It was not built.
- **One window that all ledgers draw on** would let a ledger that never answers stop the others. Each has an equal share instead.
- **A default of 200 kbit/s** would, by arithmetic, lose the claim in the test that falls to 56.
- **Each payment at stake assures 1 KB.** Without that, a busy universal connector would be held to some twenty escrows a round trip. By the time that this is the greater, the slowest line could not carry the claims anyway.

## What remains, and why

No rule can both use a fast line and be safe on any slower one: the bytes are in the router, and the money is locked, before anything shows the fall. So there are two bounds, and `docs/liquidity.md` states them.
The line must not fall below the stated speed, and no more payments may be under way than that speed could claim, which is about a dozen at 56 kbit/s. To refuse a fast connector its thirteenth payment would end universal mode, so that number follows the measured speed.
Beyond either bound, `universal_percent` limits the loss. With a fall to 4 kbit/s the connector lost its universal payment, and was paid for every atomic one.

- The bound takes a round trip to take hold, after the first payment in about a minute.
- Changes, replies and wallets each have the whole allowance towards the connector. If all three are full on one line as it collapses, the news can be later than planned. No test fills all three.
- A wallet that has been idle may send 3 KB unasked, and a hostile one anything. Many at once are a line that other traffic fills.
- A standby sends no `Narrow`.
