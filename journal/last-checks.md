# The last checks of the new design

**No workload breached a promise on the last code at its own rate, but `fresh`, `regional`, `world` and `lost-site` missed marks.** Other checks shared the 32 cores throughout, so the misses on time are not conclusive. `fresh` passed at 701b10d5, and is not shown to pass again.

## Workloads

These are single runs at 23135f57, at each workload's own rate. The others were not run on this commit.

| Workload, seconds | Seed | Result |
|---|---|---|
| `lost-site`, 30 | 43001 | **Failed.** 99.96% were paid. A wallet was out for 3.7 s, and afterwards 96.7% were paid within a second. |
| `fresh`, 50 | 43002 | **Failed.** 97.6% of the besieged were paid, where 99% must be. |
| `regional`, 20 | 43003 | **Failed.** 87% were paid within a second. It was ready in 18.6 s, and took 18.3 GiB. |
| `world`, 15 | 43004 | **Failed.** 98.4% were paid in time. The p50 was 652 ms, and the p99 1,598. |
| `chaos`, 50; `universal`, 15; `world-seven`, 30 | 43005 to 43007 | Passed. |
| `race`, 15; `storm`, 50; `rush`, 30; `blackout`, 60 | 43008 to 43011 | Passed. |

Before the last changes, 701b10d5 and 9f295ec1 played six workloads by turns on a quiet machine of 32 cores, for 50 s each, with seeds 41001 to 41006.

| | 701b10d5 | 9f295ec1 |
|---|---|---|
| `flood` | Three marks missed. Two attacks did not land. | All marks met. Two attacks did not land. |
| `fresh` | Passed. | [98.6% of the besieged were paid](siege-or-surge.md). |
| `fresh-wide`, `grief`, `chaos` | Passed. | Passed. |
| `brink` | 192 of `timely_unpaid` | 128 |

## The tiers

| Run | Result |
|---|---|
| `.ci/run` at d7a0e601, beside both runs below | 287 of 288 passed. The other is [bug 1009](bugs/1009-a-break-after-a-slow-restore.md). Its first 19 jobs used about half of the cores that they held, which is where to look for a shorter run. |
| `lab/long seeds` | 9 of 11 jobs passed. `--members` failed seed 1894, where a replica never joined. `--horizon` failed seed 1184, with the false report of a loss that [bug 1005](bugs/1005-a-forgotten-claim-is-called-a-loss.md) describes. |
| `lab/long timed` at c663c772 | 57 of 61 passed. In two attacks the attacker was too slow for its own set-up. `TestDustThroughAConnectorDelaysNobody` and `TestMadeUpPaymentsDelayNobody` had a tenth of their payments take over a second. |

`lab/long bugs` and `planted` were not run.

**What we would do differently.** Eight kinds of work shared one machine, and the same run on it varied threefold. Most changes to speed were therefore judged by counts, and several were never timed on quiet cores. Time fewer changes, and time them first.
