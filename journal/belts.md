# A busy node uses more than one core

**The problem.** `corridor` passed at 78 million an hour and failed at 90, with 21 of 32 cores idle. The deciding threads of its busiest wallet and of its leaders filled first.

**The decision.** A node still decides on one thread, and work that decides nothing leaves it once the node is busy for half of its time. The links' writers encode the messages.
A `node.Belt` seals a wallet's letters, and another encodes a leader's history. Nothing is sharded.

`corridor` for 10 s on 32 cores, one run of each by turns, audited, with receivers accepting by ID. *Busy* is the share of its time that a node spends in rounds.

| Offered, million an hour | Code | Paid | p50; p99, ms | The busiest wallet is busy | The busiest leader |
|---|---|---|---|---|---|
| 70 | 5912fa46 | 100% | 167; 258 | 62% | 61% |
| 70 | 26980a49: letters and encoding beside the core | 100% | 144; 213 | 42% | 51% |
| 100 | 5912fa46 | 56% | 549; 3,737 | 90% | 56% |
| 100 | 26980a49 | 100%, and it passed | 354; 533 | 86% | 76% |
| 120 | de22f3a1 | 54% | 855; 6,410 | 92% | 58% |
| 120 | fd83cee7: the history too, on a busier host | 51% | 908; 4,666 | 98% | 56% |

All these had the wallets' old gate, under which an order that waits [costs as much as one that is paid](collapse.md).

**A later commit failed at 100 million.** 24c26c46 has the throttle in place of that gate, and much else. In runs of 20 s on another VM, with seed 16462, it paid 46% of 100 million and 50% of 120, with no breach.
Its wallet was 86% and 95% busy, and the median was over 600 ms from the first second. Side by side at a low rate it costs the same CPU as fd83cee7, 1.41 ms against 1.42.
So we suspect the start: orders back up while the window opens, and a wallet with a backlog spends twice as long on each payment. That is not traced, and **three times the old rate is not shown.**

Our first guess at a remedy was wrong. These are single runs near the capacity of four shared cores, each with its own seed, and none passed.

| Paid | fd83cee7 | a82c57eb, with the throttle | … and a window of 16,384 for its first 3 s |
|---|---|---|---|
| `corridor` at 24 million an hour, of 80,000 | 59,412 | 38,099 | 24,082 |
| A quarter of Meridian at 10 million, of 50,000 | 48,133 | 50,000 | 37,455, and one escrow settled 211 ms too late |

## Two other figures

- **Plain requests.** 26980a49 passed `corridor` at 50 million an hour for 10 s with `--plain`, for 0.88 ms a payment, where batches cost 0.48 at 70 million. Its top rate was not sought, here or on `meridian`. The extra work is `net/http`'s and the kernel's.
- **Two cores.** `ilp-connector` paid 3,711 a second in runs of 5 s. On the same cores fd83cee7 **failed** at 3,333 a second: it paid 96%, with a p99 of 4.8 s, for 0.50 ms a payment and the driver's 0.06. To equal it needs a tenth less.

## What each part takes off its thread

These are shares of the deciding thread in one profile on four cores. Only the table above is timed.

| | Wallet | Leader |
|---|---|---|
| Letters, stubs and the IDs that they need | 18% | |
| Encoding messages | 3.5% | 6% |
| Encoding and indexing the history | | 10% |

The count of digests was one atomic number for all threads. It is now kept only once a test has asked for it.

## A belt

A belt does its items in order, on one goroutine, so its work may have state of its own, such as a block that is being built. The core waits for it before using what it has made.
If the node is not busy, `Put` does the item at once. Either way the core makes the same decisions in the same order, and `TestASeedReplaysExactly` plays each seed both ways.

**A wallet** plans an order, counts its money as spent, and puts it on the belt. It submits what has been sealed before it takes any input but a call or an `Answer`. So no era, term or key can change in between, and the payment needs no new stage.

**A leader** must know at each `Prepare` that its slot is empty. It keeps the keys of the records that are on their way, and waits for the belt only if the slot's is among them or in the log. Followers use their memory again for each command, and have time to spare, so they have no belt.

**A message must not change once it is sent.** That was always the contract, but nothing depended on it. The simulator now encodes each again after the next round, and found no core that breaks it.

## Options

| Option | Why not |
|---|---|
| Shard a wallet by account | The shards would share the market, the gate, the rows and one stream. Not built, since the leaders fill soon after. |
| Spread a round's letters over all threads, and wait | The core idles meanwhile, and each thread needs its own keys. A belt overlaps with planning. Not built. |
| Run the sender beside the receiver | The busiest wallet spends about a tenth of its thread on receiving. |
| Larger quotas | We found none that binds before the threads do. A client's window of 2,800 `Prepare`s allows 110 ms for a commit at 25,000 a second. |

## What is left

The aim of seven times the old rate needs about 17 µs a payment on each thread. The wallet takes 22 and a leader took 26 before the history left.
The rest of both profiles is flat, and mostly misses of the cache. In a leader the next parts to move are the streams' tables of places (5%) and the hashing of IDs (3%).
In a wallet they are the proposals that half of `corridor`'s payments need when many are in flight (about 6%), and restoring briefs (4%).
