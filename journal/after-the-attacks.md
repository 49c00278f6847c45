# The last fixes, and the runs after them

**Problem.** With every known attack fixed, `flood` still failed on a second seed, and the defences had cost about a tenth of the top rate.

**Decision.** We found a cause for each failure and changed the system. The workload, its seed (1314) and its marks stayed as they were.
The table gives the percentage of prompt bystanders paid within a second, of which 99 are required. The first two phases always had 100.

| Code | Connector | Notaries | Together | Breaches | What we then found |
|---|---|---|---|---|---|
| cdb1b09 | 98.5 | 98.9 | 98.5 | 0 | A wallet that had flooded was slow for 70 s afterwards. |
| dd8ecd9 | 99.8 | 94.4 | 92.4 | 12 late refunds, and 909 of the attackers' escrows held too long | Snapshots on demand; forged proposals; faulty members chosen to deliver. Builds and tests ran beside it. |
| 6740ed9 | 100 | 99.8 | 98.9 | 0 | Handshakes and garbage took a fifth of a notary. |
| d3e0750 | 100 | 99.9 | 99.6 | 0 | Passed. |

**The margin when all attack together is thin,** and one run cannot say how much of the last step was the change and how much was chance.
All ran on one VM of 32 Xeon cores, with no CPU stolen.

## The causes

- **A backlog outlived its flood.** A wallet's made-up signatures wait at a notary, and drain at 200 a second. Its real ones then waited
  behind them, until their deadlines. One that has waited 2 s now makes way. A review showed that the old ones could still spend the credit
  meant for the new, for 51 s in its test, so they now leave some.
- **A short question bought a long answer.** A faulty notary had 50 MB of snapshots a second read for it. Now it gets 8, and a request beyond that waits.
- **A forged proposal won back a member's timeout,** so the others waited for it at every turn. Suspicion now doubles with each miss.
  Its cost: when more than f are suspected, an honest member with a bad record stays hurried. With such records planted, p90 rose from 171 to 494 ms.
- **Both members that pushed a page could be faulty.** Now f+1 push it.
- **A starved hub no longer borrowed a thread.** It did so after a long round, and rounds had become short. We did not measure this change alone.

Four runs at half length lay between the second and third rows. For the last two phases they gave 98.1 and 95.8, then 95.6 and 82.1, then 95.0 and 91.9.
Other tests loaded the machine during those. **Our wrong guess** was that CPU was the cause, and the first savings changed nothing. Timing the stages showed that the wait
was for the verdict alone, which led to the proposals. In the fourth the committee stopped for good: our first version of choosing f+1 members
looped for ever when no other member seemed active. It was never on main.

## Paying for the ledgers' signature checks

| Option | Saves | |
|---|---|---|
| Multiply each key once in a batch | 21 to 14 µs a check in a notary's batch, and 30 to 22 in a hub's | **Kept.** It is 50 lines over the library's curve, tested against its verifier. |
| Check only on the sender's ledger | About 4% of all CPU, by the profile | Not built. It would weaken what the threat model promises. |

By turns on 32 EPYC cores, `meridian` for 15 s on seed 1340. Each cell has the p99 of three runs, in ms. At most 16 CPU-seconds were stolen in any run.

| 774206f, million/h | p99 | 9aa6cc3, at 0.9 times that | p99 |
|---|---|---|---|
| 30 | 409, 350, 359 | 27 | 452, 414, 405 |
| 33 | 497, 473, 418 | 29.7 | 454, 507, 473 |
| 36 | 726, 629, 516 | 32.4 | 613, 665, 553 |
| 39 | **1,125, 3,794, 1,926** | 35.1 | **1,312, 4,418, 4,268** |
| 42 | **3,657, 4,612, 2,993** | 37.8 | **4,448, 4,293, 4,916** |

Those in bold failed, with no breach. They are of a second VM and seed 1342, where 1 to 24 CPU-seconds were stolen from the old code's runs, and 4 to 79 from the new.
So the highest rates that passed are 36 and 32.4, which is **0.9 with no margin,** and only as exact as the steps. Neither was measured at full length.

## The workloads

Each is one run of full length, on a fresh seed. The three on four machines ran d3e0750, which lacks only the last change to the notary's limits. The rest ran 9aa6cc3.

| Workload | Seed | Machines | Result | p50, p99 in ms |
|---|---|---|---|---|
| `meridian` | 1333 | Four of 8 cores, with 2 to 8% stolen | Passed | 92, 438 |
| `universal` | 1334 | The same | Passed | 76, 406 |
| `inflight` | 1332 | Four of 8 cores, with 2 to 11% stolen | Passed | 137, 418 |
| `chaos` | 1335 | One of 32 cores | Passed | 33, 601 |
| `slow-ledger` | 1336 | The same | Passed | 29, 14,609 |
| `race` | 1337 | The same | Passed | 76, 790 |
| `grief` | 1338 | The same | Passed | 31, 87 |
| `tiny` | 1339 | The same | Passed | 13, 22 |
| `flood` | 1341 | The same | Passed, with 99.9% or more in every phase | 38, 812 |

Earlier, on c2f0adc and one machine, `grief` (1311), `inflight` (1312) and `slow-ledger` (1313) passed too.
**`storm` (1315) missed its marks** on dd8ecd9, with a p99 of 1.3 s and no breach, while builds ran beside it. Its 20,000 deadlines were refunded in 1.8 s, where f018e4b took 0.23 s
on a faster machine. A payer with many overdue escrows now gets an eighth of the log even when it is idle, which is the likely cause. We did not run it again.

The log's adversary passed 20,000 schedules on 6740ed9, which has the final engine. The independent check passed on 9aa6cc3: `run.py` on seed 1321,
`run.py --flood 10000` on 1322, and `peak.py` on 1323. So did `peak.py` on all of Meridian at 10 million an hour (seed 1324, with `--least 5`): it paid 8.9 million an hour
under faults, and caught all 72 planted lies. It excused lateness for 4 s in which the machine stalled, and two universal hops were lost in faults beyond their connectors' bounds.

## Tests that changed

- The guides' test failed once on two cores, with a receiver two cents short just after the last sender had its receipt. Hops settle in parallel, so it now waits for the exact sum.
- `TestMadeUpPaymentsDelayNobody` and `TestDustThroughAConnectorDelaysNobody` **fail on two cores,** for want of CPU, and now run only on eight or more. The other attacks pass on two.

## What is still open

[The threat model](../docs/threat-model.md#known-gaps) lists the gaps, and [bugs/](bugs/README.md) has the attacks that still work. The worst, in which many members robbed a connector, was [mended later](reserved-claims.md).
