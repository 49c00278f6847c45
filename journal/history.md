# What grows with history

**Problem.** At 25 million an hour, latency and memory rose through a 300 s run ([speed](speed.md)), and nothing had run for longer.
Every figure here is from a 32-core machine that was busy with other work, at a load average of 40 to 375. Times compare only
with those taken beside them.

## Two soaks

`soak` is `meridian`, in which the busiest follower, notary, connector and wallet are each killed six times. Both runs were at 2 million
an hour, on seed 210.

**30 minutes, before the changes below (1adc489): failed.** From 345 to 445 s the shared disk all but stopped, and a 100-byte sync
from another process took 0.2 to 2.4 s. There was a shorter stall at 275 s. 5% of payments were refused or refunded, and 28,678
escrows were held too long; no other rule was broken. Payments flowed again with the disk. The run says little about latency, which
followed the machine's load.
Restart times followed it too (those within the stall, left out here, took up to 35 s):

| At about, s | 100 | 750 | 1,075 | 1,400 | 1,725 |
|---|---|---|---|---|---|
| p50 of that tenth of the run, ms | 34 | 79 | 111 | 124 | 67 |
| Ready again, ms: follower | 328 | 502 | 1,229 | 1,106 | 614 |
| … notary | 590 | 1,221 | 1,505 | 1,966 | 1,302 |
| … connector | 72 | 204 | 165 | 166 | 187 |
| … wallet | 360 | 984 | 733 | 1,063 | 571 |

**9 minutes, after them (af09751): passed,** with every honest payment paid.

| MB at | 180 s | 360 s | 540 s | 1,080 s | 1,620 s | After: 162 s | 378 s | 540 s |
|---|---|---|---|---|---|---|---|---|
| Connectors | 3,146 | 3,633 | 4,010 | 4,645 | 5,064 | 2,938 | 2,994 | 3,035 |
| Ledgers | 3,885 | 4,506 | 4,945 | 5,281 | 5,457 | 3,623 | 4,152 | 4,347 |
| Notaries | 353 | 511 | 737 | 679 | 705 | 354 | 379 | 384 |
| Wallets | 1,095 | 1,275 | 1,360 | 1,349 | 1,352 | 1,093 | 1,118 | 1,050 |

The stall enlarged buffers, so some of the difference is not our doing.

## Two more, of 30 minutes

**Beside the fault runs (869e572): failed** one mark, with 93.2% within a second in its worst 10 s, where 95% are needed. Every honest payment
was paid, with no breach. Its median went from 39 to 139 ms when a second network started on the machine, so it says little about history.

**Alone (f8818a4): passed,** with every honest payment paid, p50 42 and p99 147 ms. Other checks ran beside its first three minutes.

| Tenth ending at, s | 180 | 360 | 540 | 900 | 1,260 | 1,620 | 1,800 |
|---|---|---|---|---|---|---|---|
| The median second's p50, ms | 51 | 43 | 40 | 44 | 41 | 44 | 43 |
| … and p99 | 100 | 80 | 76 | 82 | 76 | 78 | 78 |
| Connectors, MB | 2,948 | 2,973 | 3,042 | 3,164 | 3,247 | 3,276 | 3,351 |
| Ledgers | 3,685 | 4,094 | 4,173 | 4,509 | 4,652 | 4,819 | 4,878 |
| Notaries and wallets | 1,434 | 1,458 | 1,479 | 1,494 | 1,506 | 1,512 | 1,514 |

| Ready again, ms, in order | | | | | | |
|---|---|---|---|---|---|---|
| Follower | 405 | 467 | 589 | 389 | 637 | 807 |
| Notary | 1,037 | 1,215 | 828 | 953 | 1,163 | 1,077 |
| Connector | 70 | 125 | 104 | 102 | 115 | 102 |
| Wallet | 935 | 699 | 644 | 331 | 836 | 601 |

Latency is flat, and so are restarts, unless the follower's last two are a trend. Memory still rose 6% in the second half. What we found
growing has a bound (below), but no run has been long enough to show it level off. CPU was 28 ms a payment, against 14 to 16 in 30 s of
`meridian` on another machine; we have not found out why.

## Memory

Heap profiles of all 470 nodes, 24 minutes apart, showed no table without a bound. They showed these:

- **Connectors' records of parties** grew by 280 MB, towards a bound of 32,768 in each table. Kept by origin (6e3b609), they took
  37 MB at 270 s instead of 104.
- **A second copy of them,** 267 MB more, was the last snapshot. The outbox reuses its slices, and so kept each node's last job alive,
  a replica's last checkpoint included (b1e98f4).
- **Ledgers** take five minutes to fill their logs and caches. After that they gain the accounts that are used for the first time: 56 MB.
- Pebble keeps the last checkpoint's batch, 2.5 MB in each replica. A second flush frees it, but costs a sync, and it does not grow. We left it.
- **A wrong guess:** after the changes, replicas seemed to leak 0.3 MB a second in the shell's `select`. Go always samples the first
  allocation on a new thread, and counts it as 512 kB, and a replica borrows a thread for each checkpoint.

## The slot index

Slots' keys are random, and every `Prepare` looks for one that is not there. `BenchmarkGrowth` plays a hub's store, which gains
5 million escrows in 30 minutes at 25 million an hour. These two ran side by side:

| µs of CPU for each escrow, in million number | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 10 |
|---|---|---|---|---|---|---|---|---|
| Before | 21 | 35 | 44 | 56 | 58 | 78 | 156 | stopped |
| After (fa9f3d0) | 18 | 24 | 23 | 28 | 28 | 28 | 27 | 25 |

There were two causes. Level 0 was compacted into a level of 64 MB, all of whose slots were rewritten each time: 11 GB by the fifth
million, against 4.4 GB now. And past five million the filters outgrew the 8 MB cache, so that each look-up read a whole filter:
148 µs, against 9. A hub would have reached that in seven hours at 2 million an hour.

| Tried, over 3 million; 23 µs before | Mean µs | |
|---|---|---|
| A first level of 2 MB | 16.6 | Kept, at 4 MB. |
| … compacted half as often | 17.7 | Look-ups pass through more files. |
| … with records in Pebble's blob files | 16.5 | No gain: history is already only moved. |
| … with no filters below level 0, and more levels | 39.9 | Nothing to outgrow, but 30 µs a look-up. |
| A cache of 3 MB, to see what lies beyond it | | A look-up takes 110 µs; with files of 4 MB, 30. Kept the small files. |

A large cache would fill with other blocks in all 120 replicas. So it **grows by two bytes an escrow,** up to 256 MB. Beyond about
100 million escrows on one ledger, look-ups will get dearer again. We did not build slots ordered by time, which would avoid the work:
an old key must be refused whatever its new deadline, so the look-up could not be confined to recent ones.

## Notaries

**A wrong guess:** that their keys are random too. The deadline comes first. A store fed 6 million verdicts took 19 to 24 µs for each,
first to last. With three committees it took 27 to 44, because their files overlap. Files for each committee made that 22 to 34, with
twice as many files. Neither grows, so we left it.

## Disk

**14.1 kB a payment** over the 30 minutes: ledgers 11.2, notaries 2.7, connectors 0.1. Of that, 1.1 is write-ahead logs, which do not
grow, and which make short runs look dearer. One replica's record of a hop, averaged over the first 1.3 million:

| Seal | Merkle path | Terms | Receiver's signature | Note | Last letter | IDs, names, times | Indexes, accounts |
|---|---|---|---|---|---|---|---|
| 226 B | 117 | 104 | 58 | 40 | 35 | 108 | 67 |

More escrows share a seal at higher rates. Snappy saved 10% of the records, and zstd 15% for 19 µs each: they are hashes and signatures.
The seals and paths of later hops are what an audit checks, and [retention](operations.md) drops them in time. So we cut nothing.
