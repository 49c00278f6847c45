# Protocol 2, measured

**Problem.** Protocol 2 had to bring `world` near the floor that distance sets, without losing the attack tests, the earlier workloads or a tenth of the top rate.

**Result.** It meets the marks for distance and griefing. It **misses the top rate and the three sites,** and [the independent check](independent-check.md) fails on a machine that is starved of CPU.
Far past its capacity, a machine also refunds some payments that were signed in time, which 774206f did not.

| | Must | Result | |
|---|---|---|---|
| `world`, p50 and p99 over the floor | 1.25x and 50 ms | 509 and 1,073 ms, which is 1.04x each | met, with the aim |
| The same with f notaries lying, or dead: p99 | 2x | 1,216 and 1,183 ms, or under 1.2x | met, in runs of 60 s |
| `world` in universal mode, median against 774206f | 0.9x | 0.76x | met |
| `fresh`, `fresh-wide`: besieged payments paid | 99% | 2,176 of 2,176, and 4,148 of 4,148 | met, with the aim |
| Three sites at 20 million an hour: p99 | 1,000 ms | [2,796 ms; earlier code had 1,347 once, and collapsed twice](many-machines.md) | **missed** |
| Top rate of `meridian`, against 774206f | 0.9x | 27 against 33 million an hour, or 0.82x | **missed** |

## By turns

On 32 EPYC cores, 774206f and then 06ed1cc, three times. The runs waited 8, 12, 38, 33, 45 and 56 CPU-seconds for their host, in that order. `meridian` ran for 15 s on seed 1440, and
`world-universal` for 20 s on seed 1441. Runs in bold failed a mark. None had a breach.

| | Million/h | p99, ms | CPU, ms a payment |
|---|---|---|---|
| 774206f | 33 | 497, **1,715**, 525 | 2.60, 2.59, 2.58 |
| | 36 | 701, **1,036**, **1,761** | 2.43, 2.42, 2.46 |
| 06ed1cc | 27 | 711, 872, **1,556** | 3.28, 3.18, 3.27 |
| | 29.7 | **1,196**, **1,575**, **4,311** | 3.05, 3.06, 3.26 |

We take the top rate to be the highest that passed twice. In universal mode the medians were 922, 922 and 923 ms for 774206f, and 705, 698 and 704 for 06ed1cc.

An earlier comparison, with f9e07f7, gave `world` (seed 1401, 30 s) medians of 913, 897 and 984 ms against 522, 523 and 523, and p99s of 1,639, 1,629 and 1,750 against 1,129, 1,128 and 1,152. It cost 30 ms of CPU a payment against 18.
At 33 million an hour (seed 1402) 774206f passed twice, and f9e07f7 paid only 83 to 90%.

[What stands in the way](cost-of-protocol-2.md) of the top rate is the number of seals: a small batch has one of its own, which every ledger that it touches checks, replicates and stores. The design to try next is one seal for each round.

## The workloads

Each is one run at 2 million an hour, on a fresh seed, and of full length unless it says otherwise. On the one machine of 32 Xeon cores at most 3 CPU-seconds were stolen in any run.
On five machines the hosts took 5 to 9% on average.

| Workload | Seed | Code | Machines | Result | p50, p99 ms |
|---|---|---|---|---|---|
| `world` | 1434 | 06ed1cc | 1 | Passed | 509, 1,073 |
| `flood` | 1431 | 06ed1cc | 1 | Passed, with 100% in each phase | 24, 442 |
| `fresh` | 1432 | 06ed1cc | 1 | Passed | 24, 150 |
| `fresh-wide` | 1433 | 06ed1cc | 1 | Passed | 34, 265 |
| `world-lying`, 60 s | 1435 | 06ed1cc | 1 | Passed | 536, 1,216 |
| `tiny`, at its own rate | 1436 | 06ed1cc | 1 | Passed | 8, 16 |
| `meridian` | 1464 | 06ed1cc | 5 | Passed | 67, 136 |
| `universal` | 1465 | 06ed1cc | 5 | Passed | 64, 199 |
| `inflight` | 1463 | 3251430 | 5 | Passed | 87, 170 |
| `grief` | 1466 | 3251430 | 5 | Passed | 117, 333 |
| `grief` | 1426 | 67cc3f1 | 1 | Passed | 21, 77 |
| `flood-seated` | 1406 | 268782b | 1 | Passed | 28, 476 |
| `world-lying`, 60 s | 1421 | 268782b | 1 | Passed | 561, 1,302 |
| `world-dead`, 60 s | 1422 | 268782b | 1 | Passed | 557, 1,183 |
| `chaos` | 1423 | 268782b | 1 | Passed | 20, 131 |
| `race` | 1424 | 268782b | 1 | Passed | 22, 165 |
| `slow-ledger` | 1425 | 268782b | 1 | Passed | 19, 16,742 |
| `fresh-wide` | 1408 | before [the siege's changes](standing-consent.md#at-the-full-rate) | 1 | Passed | 48, 442 |

The marks of `world-lying` and `world-dead` leave out the first 4 s, and the figures above do not. 06ed1cc is the final code. Since 268782b, the rule for skipping proposers, detours and the pace of a ledger's entries have changed. [`flood`](flood.md#on-protocol-2) and [`fresh`](standing-consent.md#at-the-full-rate) failed on earlier code.
