# Toward twice the rate: the runs on 32 cores

**The problem.** The beat, lines of credit, gathered votes and cheaper roles were each measured on a few shared cores. Only a whole machine shows what they do together.

**What we found.** A payment takes 0.68 ms where it took about 1.35, and `meridian` passes 105 million an hour for a minute where f2ee2c13 fails 66. **It does not pass 120, because of the disk.** With its data in memory it does, with a quarter of the cores idle.

| `meridian` for 60 s, by turns | Seed | Verdict | Paid; within a second | p50; p99, in ms | CPU a payment | Written; kept |
|---|---|---|---|---|---|---|
| f2ee2c13 at 66 million | 5701, 5702 | Both failed | 94.6, 93.8%; 84.9, 78.5% | 405, 360; 5,710, 4,952 | 1.34, 1.37 ms | 24.7, 24.8; 10.3, 10.3 KB |
| c96c1e70 at 105 million | The same | Both passed | 100%; 99.8, 99.3% | 256, 258; 795, 917 | 0.68, 0.67 ms | 11.3, 11.4; 10.0, 10.1 KB |

That is two pairs, and neither top rate was searched for, so the ratio is shown only to be over 1.59. On the same machine c96c1e70 passed `meridian` at 2 million (p99 223 ms), `world` (544 and 1,166 ms), `lone` (22 ms) and `chaos`, once each.

## The disk is the limit

Each row is one run of `meridian` for 60 s, on a different host.

| Commit | Million an hour | Written a payment | Result | The disk, in MB a second |
|---|---|---|---|---|
| 9966010b, with its data in memory | 120 | | Passed, with a p99 of 431 ms, at 0.66 ms, and 23% idle | |
| 9966010b | 120 | 21.6 KB | Paid 71% | 650 for 12 s, and then about 410 |
| 9966010b | 68 | 21.7 KB | Passed, with a p99 of 440 ms | |
| A trial of [writing once](write-once.md) | 120 | 14.1 KB | Paid 90% | About 460, with two short stalls |
| 08042702 | 135 | 13.6 KB | Paid 81%, and was late from its first second | About 430, and 350 for 18 s |
| 62c1e34a | 120 | 11.8 KB | Paid 76%, and was prompt for 22 s | About 380, and then 230 |

A host seems to take the first 10 GB or so into its cache, and then gives 230 to 400 MB a second. The file system has no journal, and each sync makes about four writes. With 120 writers of 100 KB, the disk made 4,090 syncs a second when they appended, and 8,820 when they overwrote.
So 120 million on a poor host needs about 7 KB a payment. `regional` at 30 million passes in memory with 12,000 syncs a second. On the disk it was prompt for 25 s, and then never recovered from a stall.

## Before each payment was written once

| `meridian` for 60 s, by turns | Seed | Paid | Within a second | CPU a payment | Idle on the disk; stolen |
|---|---|---|---|---|---|
| f2ee2c13 at 75 million | 5601, 5602, 5603 | 68, 98, 88% | 34, 89, 63% | 1.60, 1.25, 1.38 ms | Not reported |
| 3fe58005 at 120 million | The same | 66, 79, 62% | 47, 65, 44% | 1.00, 0.79, 0.97 ms | 22, 23, 18%; 2, 0, 13% |

None of the six passed, and none had a breach. The newer runs were prompt for their first 7 to 19 s, with a p99 of 0.4 to 0.9 s, and then fell to between a fifth and two thirds of the rate.
The cores' wait for the disk was then a fifth of their time, against 7% in a run that passes. 22 KB a payment is 730 MB a second, beside the driver's own record. We infer that the disk is the limit, and have not shown it: one run with its data in memory was stopped before its audit had ended.
At fe3c181f, 85 million failed twice too, with 6 and 7% of the CPU stolen and 13% idle on the disk. It paid 100 and 97% of the honest payments, 97 and 90% within a second, and was late in bursts of a few seconds. So no rate had been shown to pass for a minute.
A slow disk also brings proposals back, at 0.4 to 0.9 packets a payment. [Writing each route once](ledger-path.md) would save 4.4 KB.

## How the limit moved

These are single runs of 14 to 25 s, each on a fresh machine. Several changes landed between any two, so none is one change's gain.

| Commit | What was new | `meridian` | `regional` at 30 million |
|---|---|---|---|
| 9d177cd8 | The beat, lines of credit, few committees | Passed 85, at 0.97 ms. Paid 77% of 100. | Paid 36%, at 34 packets a payment, and late from its first second |
| About db85a62a | Ticks on the beat | Just missed 95, and passed it with a beat of 50 ms | Paid 20%, and 97% with a fixed beat of 100 ms |
| 14b13a10 | A beat that shortens again when batches are full; gathered votes | Paid 66% of 110, as one hub fell 14 s behind in settling | Paid 48%. It was prompt for 5 s, and never recovered from one stall. |
| bd965d1a | Verdicts first in a full hub's entries; unsplit batches; a stricter door | Passed 115, at 0.72 ms | Paid 98%. It was prompt for 20 s, and then late. |

Each time, the limit was work that only lateness causes, and not the cost of a prompt payment. Two further sets of runs lost 13 to 40% of their CPU to the host. In both, `regional` gave no verdict for 30 s, and tens of thousands of escrows were held too long. That is not traced, and was last seen at a0a7fa5d.

## The last runs

These are `meridian` for 60 s on a disk, at a98c3563. The first six were played by turns on one machine, and the last three on another. None had a breach.

| Version | Seed | Rate | Passed | Honest payments paid; within a second | p99, ms | CPU, ms |
|---|---|---|---|---|---|---|
| f2ee2c13 | 5611 | 58 | No | 100%; 96.8% | 1,588 | 1.38 |
| New | 5611 | 110 | No | 99.8%; 96.6% | 1,373 | 0.63 |
| f2ee2c13, on a host that took a quarter of the CPU | 5612 | 58 | No | 53.8%; 24.5% | 5,974 | 2.11 |
| New | 5612 | 110 | No | 95.2%; 81.9% | 2,327 | 0.68 |
| f2ee2c13 | 5613 | 58 | Yes | 100%; 100% | 377 | 1.40 |
| New | 5613 | 110 | No | 98.2%; 92.1% | 1,758 | 0.65 |
| New | 5621 | 100 | No | 97.3%; 87.1% | 1,712 | 0.71 |
| New | 5622 | 100 | Yes | 100%; 99.9% | 722 | 0.72 |
| New | 5623 | 100 | No | 99.9%; 97.9% | 1,178 | 0.70 |

Each version passed one run of three, at 58 and at 100, which is 1.7 times. **An earlier build passed 105 twice, on another machine.** The CPU and bytes a payment are the same as then, and 100 writes 320 MB a second, so we blame the disk. We did not play the two builds by turns, and so have not excluded a loss of our own.

At 4e87afee, `chaos` (seed 5331) and `universal` at 40 for 60 s (seed 5332) passed with no breach, side by side on one machine. At a98c3563, on 24 cores, `starved` passed on `universal` at 48 and on `meridian` at 61. At 40256cd5 `race` at the longest beat, `storm`, `rush`, `fresh-wide` and `starved-start` passed, with the data in memory for all but the last.
There `starved` on `universal` missed its recovery (98.0%), `brink` left one timely acceptance unpaid, `laggards` missed three of ten marks, and `lost-site` at 27 had an outage of 6.4 s, which is not traced.

## The other runs

| Workload | Commit | Result |
|---|---|---|
| `universal` at 85, for 15 s | 14b13a10 | Passed, at 1.00 ms |
| `corridor` at 90, for 12 s | 14b13a10 | Passed, at 0.36 ms |
| `accounts` at 50 with 1 KB of party data, for 15 s | a0a7fa5d | Passed, with a p99 of 267 ms. It keeps 20.5 KB a payment. |
| `meridian --plain` at 70 | a0a7fa5d | Paid 74%, with 13% stolen |
| f2ee2c13's top rates on 24 cores, by bisection in runs of 20 s | | `meridian` 61, `corridor` 90, and `universal` at least 46 |
| `surge` at those rates: the share of them paid within a second | 14b13a10, a0a7fa5d | `meridian` 101%, `universal` 121%, and `corridor` 39% with 15% stolen |
| `surge-five` | bd965d1a | `meridian` 163%, and `corridor` 50%. Earlier `meridian` had 13 and 57%, with 36 and 18% stolen. |
| `freeze` at 61 on 24 cores; `lone`; `meridian` at 2; `world` | bd965d1a | Passed |
| `race`, `slow-ledger` and `treachery` at the longest beat | bd965d1a | Passed |
| `brink` at the longest beat | bd965d1a | Failed, with 120 timely acceptances unpaid ([bug 1500](bugs/README.md)) |
| `starved-start` on `universal` at 48, and `starved` at 61, on 24 cores | 3fe58005 | Passed, with no breach. They paid 32 and 20% of what was offered while starved. |
