# Credits at the door

**Problem.** Wallets took orders that they could not finish, and timers turned the lateness into work. Offered 1.4 times the top rate, no wallet found an overload until the fourth second, when 23,000 orders were open and 5,500 fill the network.
One start on a starved machine cost connectors three universal payments ([bug 3431](bugs/3431-a-starved-start-loses-universal-payments.md)). And one window served all of a wallet's destinations.

**Decision.** A payment moves only with a credit. Each destination ledger earns its own, by Little's law: what has lately ended in the target time. What is stuck keeps its credit. [The manual](../docs/wallet.md#overload) has the rules.

All figures are single runs on eight cores of a machine whose other 24 were busy, with the data in memory. Its speed changed by a fifth from minute to minute, so only large differences mean anything. *Before* is the gate of f2ee2c13.
*Small* is Meridian at a third of its size. Rates are millions an hour, and shares are of the top rate.

| Run | Before | With credits |
|---|---|---|
| Small at 17, for 15 s | Passed, p99 933 ms | Passed, p99 804 ms |
| `surge` on small at 16: paid within a second | 93.7% | 101%, in an early version |
| `surge` on Meridian at 9: paid, and within a second | 77%, 14% | 76%, 39%, in an early version |
| `starved`, small, universal, at 14: paid | 23.7% | 35.3%. An earlier version paid 23.7%. |
| `starved-start`, small, universal: paid | 18.2% at 16 | 24.8% at 14 |
| The same two, in both modes at once | 6.0% and 6.6% at 16 | 4.2% and 6.6% at 14 |
| `starved-start` on the whole of `universal` at 9: paid, and timely acceptances unpaid | 1.5%, 46 | 2.4%, 32, with the longer rests |
| Small at 17.5, for 15 s: paid, and within a second | 99.5%, 81% | 99.1%, 82% |
| `flood` for 150 s, two runs each: bystanders paid within a second, and all paid | 43% and 40%; 81% and 80% | 46% and 48%; 73% and 75% |
| `chaos` for 60 s: paid, and within a second | 98.0%, 79.8% | 98.8%, 79.5% |
| `fresh`: the besieged that are paid | 47.6% | 83.0% |
| `race`, `inflight` and `grief`, for 30 to 60 s | Not run | Passed |

No connector lost a payment in any starved run or surge. **One was lost in a `flood`, twice,** for a cause that has since been fixed: [bug 3641](bugs/3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md).

## What each part gains by itself

| Part | Without it | With it |
|---|---|---|
| The loop, in a first trial of 60 lines on ten cores: paid within a second at 2.5 times the top rate | 730 and 2,200 a second | 11,100 and 9,750 |
| No credit for each lane beyond what it earns, and one short line for all slow lanes: `surge` on Meridian at 9, within a second | 0.7% | 39% |
| Few spare credits while payments are late, and no slow routes on a full machine: a model of 40 small wallets at twice their top rate | 62% | 84% |
| A target only 100 to 150 ms over the usual time, and room for 32 and not 64: the same model | 84% | 97% |
| A longer target on a starved machine: `starved` on small, both modes | 6.4% | 6.6%, so no gain was shown. It was not tried apart in universal mode. |
| Longer rests between rounds on a starved machine, **not kept**: `starved` on small, universal | 23.7% | 31.8% |
| The same: `starved-start`, both modes | 12.8% | 15.8% |
| The wallet's own queue comes off the target: payments into a sender that is the bottleneck, within a second, simulated | 395 of 500 | 488 |
| A connector pays nothing on old news | No run lost money | No run lost money |

The rests were twice the wait for a CPU, and up to 50 ms. A milder form then paid 21% and 37% in the two starved runs, where 35% and 25% were paid without it, so the gain may be noise.
Under `flood` it paid 27% within a second, against 46% without it, though a build disturbed that run. A flood strains a machine too, and its victims must not rest. A rest only for nodes that have no backlog was not tried.

## What was deleted

`flow.Throttle` with its window, its model of demand and its five kinds of memory; `stragglers`; `hunger`; the backlog by destination with its *chief*; the wallet's use of the notaries' word that they are behind; and `Hindered`.
`stampede` is one case in `spare`. **The code is no shorter:** 1,153 lines became 1,190. The loop itself is 160. The rest decides when to refuse, and that turned out to be as hard as before.
The siege, the second line for prompt orders, and the accounts' shares stay. So does `notary/behind.go`, which receivers and the spreading over committees still use.

## What failed, and wrong guesses

- **"There is no overload to detect."** That holds only if an order with no credit is always refused. A failover, a payroll and the first second must wait instead, so something must tell them from a surge.
- **A fixed spare.** In balance, payments are late by all wallets' spares divided by the rate. Forty wallets with 64 each, at 3,200 a second, added 0.8 s, and small wallets never saw an overload at all.
- **One free credit for each lane.** Meridian has 1,560 lanes, and on eight cores about 1,200 payments fill it.
- **A tight target on a starved machine.** With two cores, payments took 1.4 s when hardly any were under way. Credits then fell to the spare, and the rate to 250 a second.
- **Taking a long round for a pause.** A starved wallet's rounds last seconds, and each gave its line more room. It had 3,900 orders open, and never refused one.
- **Telling a slow route from a queue by one comparison.** When a surge begins, the first payments are slowed by those behind them, and the time looks flat.
- **Counting every ending alike.** Payments that end together then earn as many credits as they held, however long they took.
- **Judging a connector's news by its age alone.** A ledger whose time lags makes all news look old.
- **Reproducing the loss.** With wallets whose gate was taken out, `universal` on two cores had 52,000 orders open and paid 285 in 25 s, and no connector lost a payment. `ledger_slow` stops them after about a second's delay, long before a gap is used.
- **Old and new side by side,** on four cores each, to share the noise. Meridian is starved on four cores, and both failed everything.

## With the beat

The beat made a payment take about 400 ms with no queue at all, and 50 ms more for each hop beyond three. Traces of every wallet's gate then showed five faults in the loop.
Real runs are single, on ten cores whose speed changed by a third as the rest of the machine worked, and other gains landed between them. The model's and the simulator's figures are exact.

| Change | Measured by | Without it | With it |
|---|---|---|---|
| **No longer target on a starved machine.** It grew to 2 s once payments were late, which let in more. | Meridian from a cold start, above its capacity: paid, and p99 | 49%, 13.3 s, at 22 million | 61%, 3.5 s, at 24 million |
| **Each hop's beat is added to the target.** In a surge, long routes had a target under their least time. | A model of a route of six hops beside a surge: refused, of 10,000 | 7,276 | 0 |
| **A lane that refuses paces its credits.** Payments that ended together began together, and the bottleneck idled while the convoy was elsewhere. | A simulated surge at a connector: within a second, in 10 s | 4,783 | 6,092, and 12,500 with the target 100 ms longer and cheaper messages |
| **Credits return to the recent rate once payments are quick again.** They had grown by about 15% in each 800 ms. | A model of 2 s of trouble: refused in the fifth and sixth seconds after it, of 2,000 | 1,677 | 136 |
| **A line that stands in a surge closes the door.** Callers with 32 batches open never let it grow, so the surge queued outside. The line is also shorter in a large surge. | `surge-five` on `corridor`: within a second, of the top rate; and the first two seconds' median | 91% at 45 million; 1.5 and 2.6 s | 98% at 60 million; 1.1 and 0.7 s |
| A lane that was once slow sends one payment a second while orders wait | A model | Its order never left | It is paid |
| A wallet that is ordered under 48 a second lets 1,024 wait | The outside check, on a starved machine | 365 needless refusals, in CI | None, on three cores or on one |

Two last changes were not measured apart. On a full machine a surge no longer waits for 512 orders at each wallet: forty such lines held 10,000, and took two seconds to pay. And a sparse lane's extra payment waits for its order to have waited.
Before them, `surge-five` on Meridian paid 111% of a top rate of 15 million within a second, and 85% of one of 18 million, in surges of 12 and 10 s.
The starved workloads were not run again without the longer target. The simulator's starved connector and hub still pay over 15%, and lose nothing.

These are single runs with 24 quiet cores for the nodes. The top rates are those of f2ee2c13 there, and the marks are 90% and 3 s. Much of the margin comes of cheaper payments, and not of the door.

| Run | Top rate | Paid within a second | Prompt again after | |
|---|---|---|---|---|
| `surge` on `meridian`, before most of these changes | 61 million | 101% | 2.25 s | Passed |
| `surge-five` on `meridian` | 61 million | 163% | 3.0 s | Passed, with no margin for recovery |
| `surge` on `universal` | 48 million | 121% | 1.75 s | Passed |
| `surge-five` on `corridor`, before a standing line closed the door | 90 million | 59% | Over 7 s | **Failed** |
| The same, with every change | 90 million | 50% | 4.5 s | **Failed.** It paid 115% in all, and 5,695 orders came with too little time. |
| `freeze` | 61 million | | | Passed |

**A shorter queue carries more.** With a target of 650 ms in place of 800, the cold start above paid 79% and not 61%, in one pair of runs. Lateness makes work, and the beat fills the batches without any queue.
We kept 750 ms for a full machine all the same: at 650 the models refuse a load that can be carried, after one slow second or on a route of 550 ms.

**What failed.** A gain that added twice a lane's headroom to its target overshot, since the lane's time is known only a payment's time later. It did no better in any of six settings.
Pacing by the rate of endings kept a lane that had stalled from ever growing, so it goes by the credits. On a way of 3 s it starves the lane, and is off there.
Exempting every demand under 128 a second from refusals broke both models of forty wallets, most of which are that small.

## What is left

- **A sending wallet's one thread** and a swamped receiver have [since been dealt with](stalls-and-surges.md). A committee as the bottleneck is bug [1660](bugs/1660-a-committee-collapses-under-a-surge.md). With only 500 payments under way, a slow notary's output grew fourfold, in leaves and in answers to ledgers' questions. No window cures that.
- **A frozen leader on a full machine.** `freeze` on the small network at 36 million paid 82% within 1.5 s, where 99% are wanted, and refused 1,312. The slowest lost as much time before their first lock as after it. In the simulator, where a new leader has time to spare, all meet the mark.
- **A siege.** `fresh` paid 97.4% of the besieged, and 88.7% within a second, on ten full cores. `rush` passed.
- **Uneven refusals.** Busy wallets refuse a larger share than small ones, so flows that were balanced are so no longer. In two of three surges on the small network, hundreds of orders then waited for connectors' money, and recovery took 3.8 and 5.5 s. We did not confirm that cause.
- Lanes are by destination, so a slow connector or committee that serves only some of a lane's payments shares that lane's credits until they are overtaken.
- **The code is no shorter.** The longer target and the ledger's surcharge on probes went. `notary/behind.go`, the belts and the two rescues stay: notaries use the first to keep their log short, and nothing was run without the others.
