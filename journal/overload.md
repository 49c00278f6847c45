# One model of overload

**The problem.** Past its capacity the network paid far less than at it, and a failover had wallets refuse orders that they could have paid.

**The decision.** One throttle, `flow.Throttle`, stands where payments enter the network. It sizes the window by payments' own times, and refuses only demand that is beyond what has lately been carried.
Reads of status give way first. [The manual](../docs/wallet.md#overload) has the rules.

**The table.** These are single runs of `corridor` with `--node-cores 12 --rate 58000000`, on 32 cores, audited, with no breach. That rate is an estimate of the top: in runs of 12 s, 48 million an hour passed and 62 failed.
The host took CPU from the machine during all but the first run.

| | Before (b1c756a2) | With the throttle | Must |
|---|---|---|---|
| `surge`: paid within a second, as a share of the top rate | 15.1% | 99.6% | 85% |
| … paid at all | 36.8% | 105.9% | |
| … prompt again after | 8.75 s | 1 s | 3 s |
| … reads answered, of 1.93 million | 326,398 | 39,896 | |
| `surge-five`: within a second; prompt again after | not run | 76.4%; 0.5 s | 70%; 3 s |
| `surge-one`, for 16 s | not run | passed | 99% of the others' |
| `freeze`, for 16 s: the worst second's p99 | 1.38 s | 0.98 s | 1.5 s |

**Most reads are not answered, and that is a part of the gain.** A surge asks for six reads for each payment that can be made. The wallet holds each for up to a second, so the driver's 800 connections stay taken, and it gives up the rest unsent.
Customers who each opened a connection of their own would cost more.

[A later page](above-capacity.md) changes some of these rules, for networks of many small wallets.

## What is missed

All these are single runs.

- **`surge` on `meridian`** paid 34.8% of 23 million an hour within a second, against 30.4% before, and recovered in 5.75 s, against 3.25. It paid 85% at all, against 78%. Another network ran on the machine's other cores, so that rate was probably above the top.
- **The top rates may have fallen.** From a cold start on 32 cores, 24c26c46 refused 54% of `corridor` at 100 million an hour, which had passed for 10 s with the old gate. It paid 10,000 a second of `meridian` at 57 million, where earlier commits paid 16,000, on other machines.
  The cause is not traced. Suspect the slow first window, and a target of 0.4 to 0.6 s that keeps a wallet in overload once it is there.
  [Later runs by turns](three-times.md#did-the-throttle-lower-the-top-rate) had the old gate fail at such rates too, and led to a wider first window.
- **With half of the CPU taken** at two thirds of the top rate, `corridor` settled at 7,500 to 9,200 a second, which is 46 to 57% of the top rate. Before that it took under 3,000 of each second's orders for some 4 s, while its backlog drained.
- **`flood`, `fresh` and `grief` have not been shown to pass.** They failed on four starved cores, `flood` and one run of `fresh` with escrows held too long, and we have no run of the old gate beside them. `rush` passed at 200,000 an hour.

## The second cause of the collapse

[The first study](collapse.md) left 8,000 orders that were neither moving nor waiting at the gate. We gave one node of the simulator a cost for each byte, offered 3,000 orders a second, and logged the stages. **They were pausing.**

1. The window is wide open, since no machine is short of CPU, and the slow node's queue passes 0.75 s.
2. The wallet asks after its late payments, blames the connector, and from then on proposes every payment first.
3. Proposals time out, so the peer counts as unreachable, or it says `ledger_slow` or `busy`. The order pauses, and gives its place to the next, which does the same. The gate's queue is thus empty, and the old door saw nothing.
4. Beyond the first 1,024, each sleeps for 1.25 to 3.75 s, which matches the three seconds in that study. Their repeated proposals keep the peer's queue over 0.75 s.

We did not log the stages on 32 cores, so that this is the same collapse is an inference. Of 30,000 orders in 10 s, so many were paid within a second:

| The slow node | Old gate | First throttle that worked | It can carry, a second |
|---|---|---|---|
| The sender's wallet | 60 | 4,565 | about 600 |
| A connector | 1,186 | 9,126 | 950 |
| The hub | 1,451 | 9,850 | 1,000 |
| The receiver's wallet | 360 | 6,923 | 750 |

The simulator's clock stands still within a round, so the old gate could not see that its own wallet was busy, and the first row is unfair to it.
The final throttle pays 94 to 96% of the last column within a second, when offered four times that. `TestASurgeIsCarriedAtCapacityWhereverTheBottleneckIs` holds it to 85%.

## The many mechanisms

| Mechanism | Now |
|---|---|
| The window, with its own measure of a busy thread | The throttle, with `node.Wait` from the shell |
| The door | The throttle's excess |
| A newest-first queue beside the accounts' lines | Only the lines, oldest first |
| The API's shedding by timer, its waiting room, its exceptions, and the gauge of offers that they needed | Deleted (bug 209) |
| Refusing a batch unread, by the machine's strain | Only while the wallet's inputs keep waiting (bug 1501) |
| Ending a payment that finds connectors full while the gate has a queue | Deleted, but for a siege. New orders are refused instead, with their keys free. |
| The siege | Kept. It ranks a griefer's orders, and now goes by the same `Wait`. |
| `crowding`, `excess`, `crowded`, and a connector's rooms and queues | Kept. They are about blame, prices and money, and not about load. |
| `backlogged`, a connector's `swamped`, the rations of submissions | Kept. They bound what a hostile wallet can cause, and it runs no throttle. |
| Strain | Kept, for pacing and timeouts. It exists only with the tuning for a shared machine, which is `RELAY_SHARED_MACHINE`. |

## What we tried, and got wrong

| Trial | Result |
|---|---|
| A window that opens by a quarter each 0.1 s until there is a reason for care, as before | It collapsed at all five bottlenecks, in a harsher setting than the table's. Evidence comes only with arrivals, and by then seconds of work are in the network. Now only the usual rate may start unearned. |
| Counting an order as served when it is let in | That hid those that pause, as the old door did. It counts when it is locked. |
| Giving up care when payments take over twice the target, since holding back did not seem to help | The window then grew to 3,000 in a committee's collapse. It now takes a flat slope. |
| Blaming as promptly as ever | One overshoot had the connector doubted for 10 s, and the proposals cost a tenth of its capacity: 8,965 paid against 9,950. |
| A fixed target of 0.5 s | Over 10 s at twice 52 and 18 million an hour, `corridor` went from 51% to 90%, and `meridian` from 79% to 83%. Those rates were below the top. |
| A fixed target of 0.4 s in overload (99386861) | On a noisy machine whose least delay was 0.35 s, the window stayed near 300 and paid 800 a second, where 1,500 paid 1,750. **This is the loop of small batches.** The target now follows what payments usually take, and is 0.8 s when there is no surge. |
| Finding an overload in three reviews, and not two | What is taken meanwhile is all late. At the sender, 4,063 were prompt against 5,716. Demand that a pause kept out is now credited, so that two are safe. |
| Refusing at any rate of demand | The outside check failed `busy_only_for_the_busy` twice, with seeds 3811 and 7410: at 40 orders a second, a burst during the notaries' outage passed for a surge. Under 256 a second, 1,280 must now be waiting. |
| Counting a siege's orders as demand | `fresh` at 200,000 an hour, on four starved cores, paid 21% of the besieged. We take it that their orders were refused with the griefer's. Suspects no longer count. |
| Being swamped only while two reports in a row were long | `TestAStarvedWalletPutsAcceptancesAheadOfOrders` left 1 of 28 timely acceptances unpaid. With a state that lasts, it paid 40 of 40, in one run. |
| Cutting the window to eight whenever a wallet that has just come back is starved | It cut a working window from 164 to 11. Now only the first is so narrow. |

**We expected the door to be the cause of bug 1501, and it was not.** [Its page](bugs/1501-busy-after-an-outage.md) has the count.

**Nodes do not tell their peers how long their inputs wait,** as we had planned. A payment's time already sums those waits, and includes the links', which no node can see. It needs no message, and a liar cannot narrow others' windows.
Notaries still say when they are behind. We did not build the other design, so this is not a measured comparison.

## What is left

- **A committee has a cliff,** which is [bug 1660](bugs/1660-a-committee-collapses-under-a-surge.md).
- **A wallet has one window.** Payments that others overtake leave it, so a bottleneck on only a few of its routes is bounded only by the pauses that it causes. A throttle for each destination would mend that.
- Many small wallets that share a hub, on machines of their own, each see little slope. They narrow for a surge of their own demand, but perhaps not if the hub only becomes slow. That is where a node's word would help.
- Each refused order is decoded, and visits the core. That is the likely reason for 76% at five times the top rate.
- A wallet sees a surge only after its first 3 s of traffic, so one that starts into an overload takes too much for several seconds.
- With oldest first, a long outage's backlog makes new orders late too until it has drained.
- In a true surge a quiet sender can be refused while its wallet has under 1,024 orders, which `busy_only_for_the_busy` would call a breach. The outside check makes no such surge. To wait for 1,024 would give a small wallet seconds of backlog.
- Bug 454's test still fails: 2 of 146 were refunded. Bug 453's workload was not run.
- Bugs 861, 1101 and 1500 are not matters of admission. Bug 861's test and `TestALeaderIsGivenLongerWhileTheMachineIsStarved` ask for opposite verdicts on the same 1.5 s of silence, so one has to go.

## The thresholds at 9f295ec1

**The window** is how many payments may move at once. Each that arrives within 0.8 s, beyond what its distance needs, widens it, and each that is later narrows it. In a surge the target is 0.25 s more than they usually take, and from 0.4 to 0.6 s.
A payment's time is the sum of its waits at every node and link, so this finds a queue wherever it is. But lateness counts only when the network is known to be full, which is when any of these holds:

- Payments take longer the more of them are moving. That is so of a queue, and not of a slow ledger.
- A backlog is building, from more orders than the wallet has lately carried.
- The wallet's own inputs wait for over 20 ms, its machine is short of CPU, or more than f notaries say that they are behind.
- It came back less than 15 s ago.

Otherwise as many may start each second as it has lately carried, however slow they are. Payments that were under way before the first late one arrived do not narrow it, so a failover does not.
