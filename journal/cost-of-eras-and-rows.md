# What eras and rows cost

**The question.** Eras, rows, reconciling and the new membership were meant to stay off the ordinary payment's path. Did they?

**The answer.** CPU and latency are as they were, within the spread of three runs. The ledgers' disks grow half as fast again in this run, and memory is 7% higher.

These are `meridian`, seed 40117, at 6 million an hour for 20 s, from one folder. The two commits ran by turns, on 32 cores of an AMD EPYC with nothing else in the machine, and with real syncs. Each ran its own driver. All six runs passed.

| | 701b10d5 | c6d51402 |
|---|---|---|
| CPU a payment, ms | 12.09, 13.07, 13.09 | 12.52, 13.18, 13.03 |
| p50, ms | 169, 127, 100 | 143, 122, 104 |
| p99, ms | 478, 381, 255 | 357, 304, 326 |
| Peak memory, MB | 9,928, 9,909, 10,021 | 10,606, 10,608, 10,689 |
| Growth of all disks, kB a payment | 50.7, 51.0, 54.0 | 68.4, 69.6, 70.3 |
| The ledgers' part of that | 35.9, 35.2, 37.5 | 53.9, 54.2, 54.9 |
| Kept, without logs | not reported | 37.6, 38.9, 39.6 |

The host took CPU away for 70 and 123 s in the first pair, counted over all cores, and for under 13 s in each of the rest. The second figure includes the run of `chaos` below.
We have not traced the 18 kB more on the ledgers. The likeliest cause is [the evidence for reconciling](reconciling.md), which is 3.4 kB for a route of four ledgers, and is on three replicas of each, in both log and store. A run of 33,500 payments cannot tell a cost for each payment from one of 5 MB for each replica, and its stores are not yet compacted.

## Other workloads

Each ran once, audited, at 2 million an hour on the same kind of machine. They are shorter than their defaults, which also shortens each fault.

| Workload | Commit | Seed | Seconds | Result | p50, p99 ms | CPU ms a payment | Kept, kB a payment |
|---|---|---|---|---|---|---|---|
| `chaos` | c6d51402 | 40121 | 120 | No breach, every mark met | 53, 273 | 29.9 | 43.9 |
| `meridian` | c6d51402 | 40122 | 120 | No breach, every mark met | 38, 82 | 25.4 | 44.0 |
| `universal` | c6d51402 | 40123 | 120 | No breach, every mark met | 32, 65 | 16.2 | 27.5 |
| `amnesia` | 9fc7d66d | 40124 | 120 | No breach, every mark met | 80, 8,250 | 31.1 | 35.7 |
| `treachery` | 9fc7d66d | 40125 | 120 | No breach, every mark met | 45, 959 | 20.8 | 28.3 |
| `slow-ledger` | 9fc7d66d | 40127 | 60 | No breach, every mark met | 38, 5,738 | 19.1 | 27.0 |
| `world` | 9fc7d66d | 40126 | 60 | No breach, and **one mark missed:** 96.7% were paid within 1,337 ms, and 99% must be | 657, 1,498 | 34.7 | 41.9 |

701b10d5 was not run on that seed of `world`. In an earlier run its p50 was 731 ms and its p99 1,564, so the miss is probably not new. `grief` was not run.
