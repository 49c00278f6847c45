# What a network wastes above its capacity

**The problem.** `meridian` that started above its capacity paid 42% and never recovered, and a surge on it paid 35% of the top rate within a second. [The throttle](overload.md) had been tuned on `corridor`, which has two busy wallets and not forty small ones.

**The decision.** We counted each message, stage and reason for every second of such runs, and removed the loops that the counts showed. There is still one throttle.

| Loop | What we counted | Now |
|---|---|---|
| One long wait on a full machine made a wallet swamped, and any wait of 20 ms kept it so. It then refused batches unread, with room in its window. | Up to 35 of 40 wallets were swamped. | It goes by an average over 4 s. At most 6 were, in the run beside that one. |
| A wallet with under 256 orders a second found no overload until 1,280 waited. So its orders waited 8 s and expired, each at the cost of a read, a row and a void. | For 2,000 paid a second, 1,300 rows and 900 voids. | A backlog that stands behind a full window is an overload, from 64 orders a second. |
| A wallet that did find an overload aimed at 0.6 s while the rest aimed at 0.8, and so gave them all its share. | The busiest had a window of 7, and paid 8 of 380 a second. | On a slow network it aims at 0.7 s, and its window gains as much as theirs. |
| Any refusal by a connector had every payment proposed to it for 10 s. | Some 1,800 of 2,000 payments a second were proposed for that reason. | A refusal that its `Room` foretold raises no doubt, and each yes shortens a doubt. |
| A peer that was 0.75 s behind with its answers was taken for silent, so every payment to it paused and asked again. | On `corridor`, 12,795 paused in one second. Later half of the cores were idle. | It is waited for while it answers earlier questions. No proposal timed out. |

**The gain on `meridian` is not shown with real processes.** These are all the runs of it above capacity, for 20 s on 16 cores, with counters compiled in. Builds shared those cores, so the capacity varied about threefold: 12 million an hour passed once.

| Offered, million an hour | Before: paid | After the first four changes, or drafts of them | |
|---|---|---|---|
| 30 | 34% | | |
| 20 | 29% | 40% | One after the other. |
| 15 | 32%, with a median of 4.7 s | 29%, with 2.6 s | One after the other. The nodes got about 9 cores. |
| 15 | | 19% | Under `perf`, which slowed every process. It had two breaches of `timely_unpaid`, as in [bug 453](bugs/453-starved-blackout.md). |

`corridor` at 110 million, about three times what those cores carried, paid 33% before the last change and 31% after. After it, the last six seconds were steady, with a p99 of 1.2 to 1.6 s where it had been up to 7.8.
So [bug 1920](bugs/1920-a-start-above-capacity-does-not-recover.md) stays open until a quiet machine has been tried. The branch `overload/without` is 91fda94b without these changes.

## A model of a shared machine

The number of messages in a second hardly changes with the load, since every node has a round whenever it gets a core. So a payment takes a fixed time, and a further time for each other payment under way.
A narrower window then buys little time and costs much capacity. `machine_test.go`, in package `admission`, puts forty real gates on such a machine. It charges nothing for waste, so it shows only what the gates decide.

| On a model whose idle payment takes 0.28 s | Before | With the rule for a standing backlog |
|---|---|---|
| Offered 1.4 times what it carries in a second, for 30 s: orders that expired | 18,827 | 0 |
| Twice the top rate: paid within a second, as a share of that rate | 84% | 96% |
| … prompt again 3 s later | 93.5% | 100% |
| Five times | 99% | 92% |
| Five times, if an idle payment takes 0.4 s | 38% | 78% |

These designs were tried on a smaller model, where that rule alone gave 86% at twice the top rate and 76% at five times.

| Design | Twice | Five times |
|---|---|---|
| One target, in a surge or not | 81% | 77% |
| The shorter target as soon as demand jumps | 82% | 79% |
| No spare window while payments are late | 86% | 76% |
| A shorter queue in a surge | 94% | 86% |
| A window gains 4 a turn in a surge, not 16 | 98% | 84% |
| **It gains 8** | 96% | 89% |

## The targets, on `corridor`

These are single audited runs, with no breach, on two cores that the driver shared. We took 6.5 million an hour as the top rate, since 7 million just failed for 10 s. The code was that of 91fda94b or just before, with counters, and the seeds were 2046 and 2047.

| | Measured | Must |
|---|---|---|
| `surge`: paid within a second; prompt again after | 106%; at once | 85%; 3 s |
| `surge-five` | 79.9%; 0.25 s | 70%; 3 s |
| `surge-one`: paid of the incoming payments; of the other customers' | 100%; 100% | 99% |
| `freeze` of a hub's leader: the worst second's p99 | 1.08 s | 1.5 s |
| `freeze` of the busiest notary | **4.3 s. Missed.** All were paid. | 1.5 s |
| A busy loop on each core, for 20 s: taken and paid, as a share of the top rate | **About 16%, and 23% at the end. Missed.** | 40% |

**Neither miss has had three designs.** Both were [met on 12 cores](overload.md). On two, half of the top rate already takes 70% of the CPU, so half of the CPU carries far less than half. We take the log's extra work without one notary to be the other cause, and did not trace it.
`surge` on `meridian` was not run again.

## Reads of status

The same `surge` asks for 216,669 reads.

| Design | Paid within a second | Reads answered | Refused | Never sent |
|---|---|---|---|---|
| **Hold each for up to a second,** as before | 106% | 8% | 4% | 87% |
| The same, with up to eight times the ration | 93% | 12% | 1% | 88% |
| Refuse at once any that has no turn | 46% | 13% | 73% | 14% |
| Answer them all | 45% | 73% | 0 | 27% |

**A refusal costs about as much as an answer,** so the cost is in the HTTP request, at the wallet and at the driver, and a cache of outcomes would not help. We changed nothing. Callers should follow events, which are never held back.

## Quiet customers

`brink` of [bug 1902](bugs/1902-busy-after-a-brief-stall.md) refused no order on eight cores, where it had refused 1,399 on four. On two, which it overloads, it refused 2,679 against 7,794, and had 166 breaches of `timely_unpaid` against 193. Those that we read fell due as a wallet restarted, which is bug 1500.

Finding overload in small wallets made the outside check fail again, 17 times, at 900 orders a second with seed 19011. Six connectors were away at the time.
So under 1,280 waiting orders are now no overload if any payment has paused in the last 3 s. With that it passed, in one run. A small wallet on a network so slow that its payments pause therefore still lets some orders expire.

## Wrong guesses, and what is left

- **We expected proposals to be most of the waste.** With thirty times the money there were none, and a small network collapsed just the same. They were about an eighth of its CPU.
- **`over_limit` seems to be mostly real.** A workload funds each link for its net flow, and wallets refuse unequal shares of their demand, so links run dry. Those refusals came late in a run, and not with more money.
- **Three payments in four were proposed even in a run that passed.** The cheapest connector is always near its limit. Its shares swing, so a wallet now hears of a larger one only once in 5 s, after the first few. That did not clearly lessen the `Room` messages in overload.
- **A start at three times the capacity is late for some 8 s.** The first window is half a second of the demand, and a caller that has many batches unanswered hides the rest.
- **The notaries' CPU was not cut.** It was 18% of a `meridian` payment. On a small network its profile is flat: the core 39%, reading links 12%, the log's consensus 10%, syncs 10%, and Go's scheduler and monitor 15%.
- **A committee still has a cliff.** With a1e2ba74, the case of [bug 1660](bugs/1660-a-committee-collapses-under-a-surge.md) pays 2,844 where it paid 1,272, of some 10,000 that it could.
- Bugs 453, 454, 861 and 1500 were not worked on. `TestAStarvedWalletPutsAcceptancesAheadOfOrders` still paid 40 of 40.
