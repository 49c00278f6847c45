# A connector's path: named stages, and what is left to gain

**The problem.** A forward had five flags and no stage, and a healthy payment went through a seven-way switch that was mostly for recovery. It hashed its terms again at each step, and opened a Lock's letter twice.

**The decision.** A forward has one of seven stages, with asserted transitions, and carries its IDs. Recovery is in `resume.go`, which a healthy payment never enters. Claims, prices, earnings and consents are packages with private state.
No rule about money changed.

These are `lab/cost`'s counts for one payment's three connectors, atomic and then universal.

| After | Allocations | Bytes allocated | Digests | Bytes sent |
|---|---|---|---|---|
| Nothing | 367; 275 | 60,600; 47,600 | 90; 42 | 5,205; 4,137 |
| This, with [small events](small-events.md) and [compiled encodings](compiled-fields.md) | 107; 70 | 35,800; 29,500 | 63; 24 | 5,058; 3,894 |
| Later: one stub a hop, other roles' changes, and a meter that no longer charges the simulator's wrapper for cheats | 92; 60 | 21,600; 17,400 | 45; 18 | 3,834; 2,479 |

Much of the last row is a correction of the meter, and no gain. **The aim of a fifth of the CPU was missed.** On `meridian` at 16 million an hour, on 32 cores, the connectors took 670 µs a payment after the second row.
In their profile, system calls were 29%, the core 28%, the scheduler 12% and decoding 10%. The profile saw under half of what the kernel charged. A connector there has few payments in a round, and begins each with cold caches.

The atomic counts depend on how many payments the wallets lock in parallel. A budget was once recorded when only half did, and had to be put back up. In these rows all do.

## Each part

**Liquidity.** One lookup finds all six shared buckets of a payment's way. Its sender and receiver are each hashed once, where each use of a record had hashed them and then scanned 4 KB.
Its own benchmark went from 2.6 µs and 577 bytes to 1.5 µs and 98, in one run of each on a busy machine. The saved records are unchanged.

**The trail** is at most 40 bytes for ordinary names, or 72 if the payment needs consents, since the slot's key then hides the incoming ID. It was 114, without its stub.
A letter's 32-byte commitment is there because its writer may cheat, and a note to oneself needs none. A nonce made from the escrow would be unsafe, since one slot can be given two notes. So the tag is the nonce.

**An account remembers only the outgoing escrows that no forward follows.** A forward that ends with its escrow still held hands that over.

**The desk's seam.** Every change of a price goes through `prices.Desk.Adopt`, and every trade through `earnings.Book`. Limits on position belong in `judge`.

## What an idle connector does

With 300 connectors and 56 payments a second, they ran 1,480 rounds a second in all. Some 670 were for a signed head alone, which each busy ledger sends to each watcher once a second, and 60 saved those heads.
To give idle watchers the head in turn would save perhaps a tenth of a core at 2 million an hour. We left it, because fewer witnesses would then have a ledger's last second.

## What to try next

- Fewer rounds. That trades latency for CPU, and belongs with the model of overload.
- A connector echoes a `Taken` for about two hops in five at low rates, and each is a write. The window protects claims, so we did not loosen it.
- Rooms still take and free a place by two names, twice for each hop. That was 8% of a connector's CPU on `corridor`, of which a shortcut for a nearly empty room has removed the checks.
- The search for executions and losses (`venues.go`, `history.go` and `loss*.go`) still uses closures, and is no part of its own.
- One origin may have 4,096 universal payments that expire in the same second at one connector, which caps that pair's rate.
- The simulator misses the planted bug `resume-from-present` in 1,500 seeds, as it did before this work. Four tests of the connector and its client catch it.
