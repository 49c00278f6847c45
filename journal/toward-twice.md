# Toward twice the rate: the runs on 32 cores

**The problem.** The beat, lines of credit, gathered votes and cheaper roles were each measured on a few shared cores. Only a whole machine shows what they do together.

**What we found.** A payment takes 0.72 ms where it took about 1.2, and `meridian` passes 115 million an hour for 20 s. **For a minute it does not pass 120, probably because the bytes did not shrink.** Writing fewer is the next step, before any more CPU.

| `meridian` for 60 s, by turns | Seed | Paid | Within a second | CPU a payment | Idle on the disk; stolen |
|---|---|---|---|---|---|
| f2ee2c13 at 75 million | 5601, 5602, 5603 | 68, 98, 88% | 34, 89, 63% | 1.60, 1.25, 1.38 ms | Not reported |
| 3fe58005 at 120 million | The same | 66, 79, 62% | 47, 65, 44% | 1.00, 0.79, 0.97 ms | 22, 23, 18%; 2, 0, 13% |

None of the six passed, and none had a breach. The newer runs were prompt for their first 7 to 19 s, with a p99 of 0.4 to 0.9 s, and then fell to between a fifth and two thirds of the rate.
The cores' wait for the disk was then a fifth of their time, against 7% in a run that passes. 22 KB a payment is 730 MB a second, beside the driver's own record. We infer that the disk is the limit, and have not shown it: one run with its data in memory was stopped before its audit had ended.
At fe3c181f, 85 million failed twice too, with 6 and 7% of the CPU stolen and 13% idle on the disk. It paid 100 and 97% of the honest payments, 97 and 90% within a second, and was late in bursts of a few seconds. **So no rate has been shown to pass for a minute.**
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
