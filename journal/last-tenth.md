# The last tenth, on two cores

**The problem.** On two cores, with their drivers, `corridor` should carry twice what `ilp-connector` does. On a quiet machine the peer paid 3,974 a second, so that is 28.6 million an hour, and 0.24 ms a payment.
`corridor` passed 23 million and failed 27, at 0.25 ms and 0.03 for the driver. No function had 1% of that.

**The decision.** Change what acts on every role at once, and leave the records of wallets and connectors as they are. We kept huge pages and a cheaper driver. We did not keep a guided build, or a lull for wallets.
**The mark is missed.** `corridor` then passed 26 million, which is 1.8 times the peer, and paid 89% of 28.6. Those are single runs of 20 s, and the peer's figure is its best of 6 s on another such machine.

| Change, as a share of the CPU without it | Wallets | Connectors | Ledgers | Notaries | Kept |
|---|---|---|---|---|---|
| **A busy node's oldest memory in huge pages,** `small` at 34 million | 0.975 | 0.930 | 0.984 | 0.964 | Yes |
| … at 30 million, in runs of 13 s | 0.976 | 1.012 | 0.964 | 0.935 | |
| A build guided by a profile, `small` at 5 million | 1.001 | 1.011 | 1.014 | 0.978 | No |
| **A wallet sleeps through each quarter of a beat,** at 70 orders a second | 0.864 | 0.994 | 1.000 | 0.942 | No |
| … with plain requests | 0.763 | 0.999 | 0.995 | 0.990 | |

## How to measure 2% on a shared machine

The machine's speed changed by a third from one run to the next. So each run had both versions: a node chose one by a hash of its name. A second run, on the same seed, gave each node the other.
The geometric mean of the two ratios cancels both the machine's speed and the nodes' unequal loads.

The last two rows changed only wallets, so their other columns show the noise. It is about 1% for roles with many nodes, and 6% for the seven notaries.

## Huge pages

A node asked for them only for heap that it touched after it became busy. Its tables, its routes and its stacks are older, and are what each round reads first. It now has the kernel move those too, a page every 100 ms.
All at once, that had taken one run's connectors 0.19 s.

Connectors had had none. And "busy" had meant that the collector wanted more than its usual room, which a replica with a large live heap never does: on `corridor` at 10 million, 1% of a replica's memory was in huge pages, and 82% is now.
The table was measured before that was found, so replicas may gain more. A busy wallet's memory grew from 23 to 34 MB, and other roles' by less than a tenth. An idle node's is unchanged.

## The driver

Reading each node's `smaps_rollup` took 6 of the driver's 49 µs, and held that node's lock on its address space. It now reads the kernel's counters, and walks the page tables only when a node's mapped files have changed by a quarter.
On two cores it has one thread, where a second only spun. That was not measured alone. The rest is the record that the audit needs: 5 µs to write it, and 9 to follow three ledgers.

## The lull

An order that comes alone costs a wallet's core 90 µs, and one in a batch 13, since the first finds every cache cold. So we had a wallet on a busy network sleep for 25 ms at a time, in step with its ledger, and then read all its callers.

| `small` at 3.3 million, by turns | p50, ms | p99, ms |
|---|---|---|
| As it is | 333, 341 | 557, 589 |
| With the lull | 452, 402 | 697, 683 |

That is a tenth of a payment's second for 3% of its CPU. An answer that waits for the lull can miss the notaries' beat, which is 200 ms. Each page of a statement would have waited two lulls as well.
It is a `LullUntil` at the end of the wallet's round, and a yield to the front end after each sleep. It would suit a network that is short of cores and has time to spare.

## What was not done, and why

These bound what compact or pooled records could gain. They are from a sampling profile of `corridor`, scaled to 280 µs a payment.

| µs a payment | Wallets, 58 | Connectors, 33 |
|---|---|---|
| Making the payment's own records, of 1.6, 1.2 and twice 1.2 KB | 1.2 | 2.0 |
| All marking and sweeping | 3.7 | 1.2 |
| Letters: sealing, opening and their digests | 7.6 | About 2.5 |
| Routes | 4.8 | |
| Following the ledgers' changes, without letters | 10 | About 15 |
| Events, as JSON and through the socket | About 7 | |

To pool every record would save at most 2% of a payment, and a stale pointer would act on another payment's money. A search of both roles found no function without a caller, and no copied block of 60 tokens.

## What stands in the way

At 26 million the two cores are 93% busy, with 257 µs a payment: ledgers 105, wallets 52, notaries 40, connectors 31 and the driver 30. To pass 28.6 as narrowly takes 235.

The largest saving that we found is a longer beat. With three wallets every batch of answers is full, so the notaries ask for their dense beat of 50 ms, though each of their rounds has few payments in all.

| `corridor` at 18 million on two shared cores, twice by turns | Notaries' CPU, as a share of connectors' | Ledgers' | Packets a payment |
|---|---|---|---|
| As it is | 1.41, 1.29 | 3.33, 3.44 | 0.34, 0.35 |
| With `beat = "200ms"` | 1.12, 1.10 | 3.16, 3.27 | 0.29, 0.33 |

That is about 13 µs, though none of those runs passed. **A quiet machine did not bear it out,** in single runs of 20 s, so the rule is unchanged:

| `corridor` on two quiet cores | Paid | Within a second | The nodes' CPU, µs |
|---|---|---|---|
| 27.5 million, as it is | All | 90.6% | 228 |
| 27.5, with a beat of 100 ms | | 98.4% | 224 |
| 28.6, with one of 200 ms | 95.7% | | 233 |

A beat of 100 ms for a strained notary whose rounds have under a thousand answers might just pass 27.5, which is 1.9 times the peer.
Entries are also full at about 120 payments, and their packets and syncs take some 11 µs. The digest by which a history refers to its log takes 2.6.

## Other workloads

Each should gain 1.5 times. These are single runs of 20 s on 32 quiet cores. Neither version's top rate was searched for, and a higher rate flatters the newer one's CPU.

| Millions an hour, and the nodes' ms a payment | f2ee2c13 | 9966010b | With [tolls](tolls.md), huge pages and fewer writes | Gain in rate; in CPU |
|---|---|---|---|---|
| `meridian --plain` | Passed 50 at 1.64, and 62 at 1.37 | Passed 80, at 0.92 | Passed 95, at 0.82 | 1.53; 1.67 |
| `universal` | Passed 62 at 1.36, and 72 at 1.22 | Passed 95, at 0.90 | Paid 98% of 110, at 0.79 | **1.32;** 1.54 |

At 110 million, `universal` had a sixth of the cores idle, and was late only for its first 15 s. The slowest payments were waiting for their first escrow at two hubs. That start is not traced.

## Wrong guesses

- **That a guided build had failed only because it made digests allocate.** It no longer slows anything, and gains nothing, since the time goes in waiting for memory.
- **That two cores stalled every ten seconds.** Our own script was forking once for each process on the machine, on those cores.
