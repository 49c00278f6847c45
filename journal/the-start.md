# The first seconds of load

**The problem.** A network that said that it was ready was late for its first 3 to 12 s under load, and a ring might never catch up. Cold heaps were one known cause. The cause in a ring had not been traced.

**The decision.** A wallet links ahead to its 384 nearest peers before it reports that it has heard from everybody. A starved leader takes [the beat](the-beat.md) without waiting for the notaries. Heaps grow in fewer steps, and keep their room for five minutes. They are not touched ahead.

## The table

This is a profile of all ten cores in the first two seconds of `ring-of-two`, as shares of the nodes' CPU. Each column is one run.

| | Peers asleep, 10 million an hour | Linked ahead, 6 million | With the starved leader's beat and cheaper roles, 10 million |
|---|---|---|---|
| TLS handshakes | 21.9% | 3.1% | |
| Wallets, in all | 40% | 25% | |
| Page faults | 6.1% | 3.1% | |
| p99 of the first second; of the second | 7.4 s; 8.4 s | 4.0 s; 4.2 s, on a busy host, and 1.09 s; 0.72 s later | 1.13 s; 0.81 s |
| Ready in | 13 s | 16 to 22 s | 18 s |

**The ring's cause was its links.** In a network of over 384 firms a wallet linked only to the peers in use, and its first seconds used 300. With the dials and the listings that follow, that was 30% of all CPU, on the one thread that also takes the orders. A handshake costs about 1.5 ms at its two ends.

## Which peers

This is computed from `national`'s payments. It is the share of the peers on their shortest routes that each rule would have linked.

| Rule | 384 links | 512 |
|---|---|---|
| Fewest hops from home | 82% | 93% |
| Most notaries in common, and then hops | 88% | 97% |
| **Hops, and two more for a firm that does not trust all our notaries** | 89% | 97% |

A wallet that has payments adds one link in 100 ms, so a restart under load sets off no storm. One with a standby links ahead to only 32, since a takeover must make them all again.

## Heaps

This is `small` at 30 million an hour, in its first two seconds and six seconds later.

| Share of CPU | At first | Later |
|---|---|---|
| Page faults | 9.0% | 2.9% |
| Marking | 7.7% | 3.6% |

So cold heaps cost a tenth of the CPU for two seconds, which matters only within a tenth of the top rate. The collector's room now grows fourfold in a step, and not twofold, which should spare two collections of six. That was not measured alone.
A node that has been busy keeps its room through a lull, so a network that has been idle for a minute is still warm.

**Touching heaps before ready was not built.** An earlier trial gained about 10% of the top rate from a flat 64 MB, and nearly doubled the memory. Which nodes will be busy is not known at a first start, and an idle Meridian is already over its mark for memory.

## Wrong guesses

- We took the start on one Meridian for cold caches or first payments' extra steps. With CPU to spare and a set beat, its first second is no slower than the rest: p99 664 ms against 650.
- We thought of cheaper handshakes. By our sum a third of one is the post-quantum key, which we keep.

## What stands in the way

- **The first second is still late near the top rate.** The beat needs 0.1 to 0.3 s to reach everybody, and what is done unbatched until then must be made up from the CPU that is spare.
- **A ninth of `national`'s links are still made under load,** and nearly all of them if wallets have standbys.
- **An idle Meridian takes 0.50 cores and 4.4 GB,** against marks of 0.4 and 4, and 0.73 and 4.8 before. Half of that CPU is replicas' ticks and heartbeats, at 14 wake-ups a second each, and every timeout of a ledger counts those ticks.
  A connector has 8.3 MB, of which 2.2 are live, and no item has a fifteenth of that. Compiling the commands' patterns at first use spared each process 1.4 MB of allocation as it starts.
