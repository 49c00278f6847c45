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
- **A wrong guess:** after the changes, replicas seemed to leak 0.3 MB a second in the shell's `select`. Go always samples the first
  allocation on a new thread, and counts it as 512 kB, and a replica borrows a thread for each checkpoint.

## Levelling off

Having a bound was not enough: several tables would have taken hours to reach theirs. Heap profiles missed two of them, which are
outside the heap, so we also summed each process's mappings by kind.

| What grew, or was only large | Now |
|---|---|
| Connectors' records: 1.6 million entries in maps after 330,000 payments, with faded debts and refusals kept. | 12 bytes a party, in 64 pages of a fixed size (7d631f2, 45707f1). The bound and the rule for forgetting are the same, page by page. A busy account soon has all its pages, so in the first minutes this takes more than the maps did. |
| Customers' accounts, each a map entry from its first use. | 24 bytes, in pages by number (81fc78a). |
| Pebble's cache, filling its 8 MB with blocks read for a filter's false positives. | Swept at each checkpoint, with 1.5 MB of room and better filters in level 0 (ba2b1a6). |
| malloc, which kept a high-water mark in each of a replica's four busy arenas. | One arena on a crowded machine (ba2b1a6). |
| Go's heap profile, which touches another page of a 1.4 MB table at each new call stack. | Off unless asked for (2cec7f6). |
| A quiet ledger's log, piling up to 2 MB. | It keeps the last minute's (7356493). |
| The last checkpoint's batch, held by Pebble: 389 MB in all. | A second flush frees it, for one more sync a checkpoint (7356493). |
| Descriptors that CometBFT's messages register: about 1 MB in every process. | Dropped at start (2cec7f6). |

**A wrong guess:** that a smaller cache would do. With 1.5 MB and no sweep, the replicas' malloc still grew by 11 MB a minute, to 251 MB
at 17 minutes. With the sweep and one arena it was 90 MB then, and 106 at the end. In `BenchmarkGrowth`, side by side on a busy machine,
an escrow cost 22.2 µs against 19.9 before.

**The soak, on 12 of the 32 cores (seed 402, data in memory, the rest of the machine busy): failed** one mark. At 870 s everything slowed
for some seconds, and 70% were paid within a second; we did not find out why. Every honest payment was paid, with no breach.

| MB in the tenth ending at, s | 180 | 360 | 540 | 720 | 900 | 1,080 | 1,260 | 1,440 | 1,620 | 1,800 |
|---|---|---|---|---|---|---|---|---|---|---|
| Connectors | 2,859 | 2,878 | 2,897 | 2,918 | 2,926 | 2,938 | 2,940 | 2,945 | 2,952 | 2,952 |
| Ledgers | 3,124 | 3,181 | 3,254 | 3,221 | 3,314 | 3,379 | 3,325 | 3,375 | 3,441 | 3,459 |
| Notaries and wallets | 1,366 | 1,385 | 1,400 | 1,401 | 1,449 | 1,399 | 1,455 | 1,456 | 1,469 | 1,472 |
| All | 7,349 | 7,444 | 7,551 | 7,540 | 7,689 | 7,716 | 7,720 | 7,776 | 7,862 | 7,883 |

From 9 to 30 minutes memory rose 4.4%, where it had risen 12%, and it ends 19% lower. We had aimed at 2%. About 115 MB of the 332 came in
one step at the slow spell and stayed: probably buffers and maps, which keep the size of their largest burst. Connectors end at about 1 MB
a minute. Ledgers gained about 100 MB in the last 12 minutes, and move by 50 from one reading to the next with the phase of their checkpoints;
malloc explains 16 MB of that, and the rest is not explained.

At 5 million an hour for 45 s, which is all that 12 cores can carry, old and new by turns took 7.68, 7.68, 7.97 and 8.80 ms of CPU a payment,
and 7,777, 7,027, 7,774 and 7,419 MB. Only the second run met its marks, and the last, of the new code, refused 11%.

**The soak again, on eeef940 (seed 210, the real disk, 26 cores, light work on the rest): passed,** with every honest payment paid, p50 44 and p99 183 ms.

| Tenth ending at, s | 360 | 540 | 720 | 900 | 1,080 | 1,260 | 1,440 | 1,620 | 1,800 |
|---|---|---|---|---|---|---|---|---|---|
| All nodes' mean, MB | 7,216 | 7,312 | 7,343 | 7,363 | 7,381 | 7,429 | 7,445 | 7,450 | 7,438 |
| The median second's p99, ms | 102 | 106 | 87 | 65 | 77 | 85 | 79 | 69 | 86 |

That is 1.7% from 9 to 30 minutes, and nothing in the last nine. A notary restarted in 0.8 to 1.3 s, a connector in 0.1 and a wallet in 0.4 to 0.7. The
follower took 387, 428, 431, 580 (with a snapshot), 597 and 692 ms. That looks like a trend, as in the last quiet soak, and the figures below do not explain it.

**Restarts.** On 12 cores the follower took 842, 724, 1,040, 498, 819 and 922 ms. Opening a store and reading 10,000 accounts took 8 to 26 ms of CPU,
from 20,000 escrows to 1.2 million, and 11 ms at the end. In the earlier soak, the two restarts of 589 and 807 ms were those that needed a
snapshot, because the others had made a checkpoint while it was down. That is chance, and not history.

**CPU** was 17 ms a payment on 12 cores, against 28 on 32, and 7.4 at 5 million an hour. That fits [pacing](pacing.md): nodes batch only as much
as they must. It stayed within 8% from the second tenth to the ninth, and was 10% higher in the last. So near the limit of the cores, a rise
with history would partly show as latency instead; the median second's p50 moved between 137 and 197 ms.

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
