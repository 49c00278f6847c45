# Waiting for memory, and a network that slowed with age

**The problem.** `meridian` held 48 million payments an hour and `corridor` 78, where 60 and 100 were wanted. On two cores `corridor` fell short of `ilp-connector`.
The profiles were flat, and no function of ours had 2%. By source line, about a sixth of all CPU went to waiting for memory, one miss after another.

**The decision.** A round's items are fetched sixteen at a time, before they are worked on (`internal/warm`). Decoding, the collector and the driver are cheaper.
Wallets no longer take the load on a long route for its connectors' fault. The pacing stays as it was.

d473f58e on a quiet VM of 32 cores, with seed 20101 and receivers accepting by ID. **These are single, short runs that were ended before their audits, and 701b10d5 did not run on that VM.** So they are not top rates or ratios.
Delay is until the sender has its receipt, and each figure is the worst of the run's stretches of 2 or 3 s. [The manual](../docs/performance.md) has the audited figures.

| Workload, million an hour, seconds | Kept up | p50; p99, ms |
|---|---|---|
| `corridor` 100, 12 | yes | 277; 368 |
| `corridor` 125, 12 | **no:** it paid about half, with 22 cores idle | 1,008; 1,803 |
| `corridor` 78, 10, `--plain` | yes, after a backlog at the start | 580; 715 |
| `corridor` 13.4, 12, on two cores with the driver. That is `ilp-connector`'s rate on another VM. | yes | 274; 427 |
| `corridor` 15, 12, likewise | yes | 324; 481 |
| `meridian` 80, 15 | from the fourth second, but its delay was rising | 486; 767 |
| `meridian` 54, 12, `--plain` | yes | 293; 471 |
| `universal` 84, 12 | from the fourth second | 539; 1,013 |

## What each change gains

The gains above are not all from this page. [Fewer bytes](segments.md), [fewer proposals](overload.md) and cheaper notaries came at the same time, and side by side all took 8 and 9% off the CPU of 9f295ec1.
*Side by side* is two networks of `corridor` at 6 million an hour on the same four cores. Shares are of all CPU, in single profiles of `corridor` at 15 million on a busy machine.

| Change | By itself |
|---|---|
| `warm`, with an open segment's table that reads one line, and a book that counts shares of its room only once that is an eighth full (dfdc161a) | Side by side, three times: replicas took 5 to 6% less, wallets and connectors from 1% more to 6% less, and all nodes 2 to 4% less. `Book.Apply` went from 16.3% to 13.2%. |
| The same for votes, streams' places and a closing segment | Not timed. Those misses were 2% at 45 million. |
| Each protobuf record is split once (7bdef83a) | An escrow decodes in 0.94 µs, from 1.35. These are the best of 25 runs by turns. |
| A plan's field takes 32 bytes, and not 80 | Not timed. |
| A busy node's collector may have 96 MB a thread, and not 32, with huge pages for all of it | None at 15 million, where the bound is not reached. Not timed at the top rate. |
| It may wait 3 s if the heap is full of pointers (f85d0c0c) | Not timed. Marking was 6%, and three quarters of that was in such nodes. It costs memory. |
| The driver skims events | It went from 9.5% to 8.8%. |
| A round takes 1,024 calls, and not 256 | Found by arithmetic: rounds of 16 ms allowed 16,000 plain requests a second. |

## Why `meridian` slowed with age

At a steady 66 million, the median rose from 220 ms to 390 in one run of 44 s, and to 555 in another. The rise began near the tenth second, which is when wallets first [judge a party's delay](choosing-by-delay.md).
Load adds some 60 ms to each hop. So by the rule, a connector that lies only on long routes was charged for being 20 ms slower than the usual payment. We did not count the charges. Each charge had the wallet make its graphs again, one for each destination that was singled out.
In an overloaded minute on 16 cores, making graphs grew from 1.0% of all CPU to 2.7%, and all route search from 2.6% to 5.5%.

A party is now charged only if its payments' excess is twice the usual one too. On a calm network nothing changes. The price is that under load a connector can be that much slower unnoticed.
A search among the connectors that have room also keeps a bound of its own, since the cheapest ones run dry as a run goes on.
**Neither was timed at the top rate,** so we do not know how much of the slowing they remove. [The disk](stall.md) is the other suspect.

Two more things grow, and were left. A replica's look-ups of rows went from 0.3% to 0.6%, and its look-ups of new slots, with a filter for each closed segment, from 1.1% to 2.0% of `corridor`.

## Pacing and priorities: no gain

On 16 crowded cores a hub's leader ran for 17% of the time, and its threads waited for a CPU five times as long. So we expected priorities to help. A trial build of d473f58e changed one setting every 4 s, in two runs of `meridian` at 66 million on 32 cores.
The slowing with age is larger than any difference, so a gain of a tenth could hide here. Six cores were idle throughout, and nothing was kept.

| First run, in order | p50; p99, ms | Second run, in order | p50; p99, ms |
|---|---|---|---|
| No change | 218; 356 | No change | 251; 395 |
| Hubs' replicas as favoured as notaries | 233; 367 | Entries at most 48 ms apart, and not 84 | 272; 414 |
| Nearly so, and connectors last | 292; 486 | … 120 ms | 346; 596 |
| All replicas favoured | 265; 418 | An entry as soon as it has 128 commands | 309; 474 |
| Hubs, then wallets, then the rest | 317; 503 | Connectors' rounds 24 ms apart, and not 12 | 319; 498 |
| The third row, with short slices for replicas | 275; 436 | No change | 296; 470 |
| No change | 327; 536 | Notaries' beat of 60 ms | 351; 555 |
| Slices of 12 ms for all | 342; 542 | Wallets' beat of 30 ms | 362; 576 |
| The third row, and hubs may preempt | 297; 459 | Replicas' rounds 24 ms apart | 367; 598 |
| No change | 555; 848 | Wallets' rounds 24 ms apart | 392; 630 |

## What is left

**On `corridor` the busiest wallet's thread still fills first.** At 100 million it is 78% busy, and the leaders 61%. Its profile is flat too:
route search has 12%, allocating 11% and maps 19%, which overlap. Events, parsing, opening letters and signing batches could each leave the thread, for 3 to 5%. By our sum all of them would give a quarter more, and were not built.
Seven times the old rate needs a wallet and a book that are sharded by account.

**On `meridian` the machine fills.** At 9f295ec1 a payment was about nine writes to sockets at 20 million an hour, each read with cold caches. The kernel has over a fifth of the CPU, and the rest is spread thin.
