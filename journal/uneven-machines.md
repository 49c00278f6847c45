# The slowest payments on uneven machines

**The problem.** `national` passes on good hosts, and pays 97.7 to 98.5% within a second where a few machines lose 30 to 60% of their CPU. Leaders and routes could leave such a machine, though late. Committees could not, and a payment that had been held up there still waited for every later beat.

**The decision.** Work leaves a robbed machine sooner, and committees leave it too. A payment that is overdue skips its remaining beats, within a small allowance. Committees close their past at different times, and a large network takes its beat at a lower rate. No message or record changed.

**None of this has been compared with its absence on many machines.** The figures are from `meridian` at 10 million an hour, which is as dense as `national` at its target. It ran on eight cores of a machine whose other cores were full, with its data in memory. Each row is one audited run with no breach.

## Two models

`lab/scripts/uneven` puts a tenth of each kind of node on each of two cores, and has a real-time task take those in bursts. The nodes read that time as stolen. Its first run, before they did, had a p50 of 461 ms, a p99 of 1,228 and 97.1% within a second, much as the cluster had.
But a robbed core is near saturation, and leaders land on it by chance. The same program and seed gave from 92.1 to 96.8%. So it shows mechanisms, and cannot judge a few percent. `lab/scripts/stutter` only pauses nodes, and its late seconds are the same in each run.

## An overdue payment

Two groups of four wallets and six connectors each pause for 15% of the time, and for up to 900 ms.

| Allowance of each wallet and leader | Late, of about 74,850 | p50; p99, ms | Packets |
|---|---|---|---|
| None | 988 | 342; 1,047 | 5.00 |
| Six, and then two a second, on a grid of 25 ms, however full the machine | 457 | 342; 950 | 5.20 |
| **Four, and then one in 3 s, on a grid of 50 ms, while cores are idle** | 688 | 344; 1,000 | 5.07 |

The larger allowance gains more here, where a pause comes about every 1.6 s. We kept the smaller because of the other model, in which a robbed core saturates. These are shares within a second, with one seed.

| Allowance | Runs | Packets |
|---|---|---|
| None | 96.8, 94.8, 92.1 | 5.4 to 5.8 |
| The larger | 92.0, 90.2, 87.9 | 5.8 to 6.0 |
| Four, and then one a second, while cores are idle | 81.0, 92.9 | 6.1 and 6.5 |
| None, later, by turns with the next row | 89.8, 59.2 | 5.8 and 8.3 |
| **The smaller** | 88.8, 95.1 | 5.8 and 5.7 |

Lateness that lasts uses up any allowance, and an idle machine's extra entry still lands on the robbed one's connectors. An extra batch also costs a block whenever a member straggles.

**How a node knows a payment's age.** It does not. To carry the order's time would change `Prepare`, and so the log. But most payments are given the same time, so a node compares what each has left with the median of the last three seconds.
Where customers give several different times, only those with the usual one are hurried. A stranger can use up the allowance, and payments then wait as they did before. Nothing waits longer, so no bound changes.

## A committee's slow members

Two members that pause for a quarter of the time cost a typical verdict 34 ms, and the notaries 0.55 packets a payment in place of 0.33. [The log](a-quorums-pace.md) keeps the tail short, as long as no third is slow. And a notary is the busiest process on most of `national`'s machines.

| Two members are robbed | A verdict's mean; p99, in ms, where the receiver's wallet is sound |
|---|---|
| The committee stays, at 45% | 167; 324 |
| It has moved, at 40% | 143; 241 |

The two runs' bursts differed, and each is counted from after its moves. From the second's twentieth second, 14 of 69,551 payments were late.
We had left this out for fear that wallets would disagree. So the notary alone judges, by an average over seconds, and keeps to its word for a minute. Every wallet then prefers the same committee. Only a founding asks whether the wallet's own machine is better, so that a network on one machine founds nothing. Foundings are within the six seats that may be filled for speed.

## Changes that are reasoned, and not measured

- **Closings.** In profiles of `national`, 30% of the notaries' CPU went to drawing them, and all drew at the turn of each minute. Runs of 60 s hardly meet one, and only those had passed. Each committee now has a phase of its own, and the job borrows threads. One Meridian has one committee, so it cannot show a gain. There the seven members share their cores, and the p99 reached 1,650 ms in the seconds when a closing was due.
- **The beat of a large network.** At 50 million `national` kept a beat of 50 ms, sent 20.6 packets a payment, and was slower than at 100 million. With over 64 ledgers a rate now counts three times. That costs such a network time on good machines, below 12 million an hour for each committee: its beats are two or four times as long.
- **Moves while the network settles.** The mark counts from the second second, and nothing moved for twelve. A machine with a crowding of 105 has lost time to its host, whatever the load, so work may leave that one.
- **A connector's second word.** Its first came as its machine crossed 90, which moves few wallets, and the next ten seconds later. It now speaks again at 12 points more.

## What failed, and wrong guesses

- **Holding TCP's acknowledgements.** A payment's 5 counted writes are 13.9 segments: 6.6 of data with the driver's, 4.9 bare acknowledgements, and 2.4 for keep-alives. Turning `TCP_QUICKACK` off before each read and write took acknowledgements from 1.05 for each segment of data to 0.95, and trebled the kernel's timers. It waits only 40 ms, which is less than a beat.
- **The connectors' windows.** We thought that a backlog drained 3 KB at a time after a stall. With a least window of 32 KB, one pair of runs had 99.0% against 97.7, and a second 93.5 against 94.8.
- **Blaming the log for the slowest verdicts.** With two members pausing for up to 700 ms, their p99 was only 313 ms.

## What stands in the way

Once leaders, routes and the committee have moved, nearly all late payments begin or end at a wallet on the robbed machine, which cannot move without a standby. Nothing can help one whose wallet stalls after the verdict.
And a machine that has no idle time but little stolen still keeps its notaries.
