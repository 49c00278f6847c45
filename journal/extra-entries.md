# Extra entries, and when a leader sleeps

**The problem.** In `national` a typical payment took 690 ms, most of it waiting for [beats](the-beat.md), while a third of the cores were idle. That left 300 ms for any slow machine. Halving the beat would have cost a quarter more CPU everywhere, on the slowest machines too.

**The decision.** Under the longest beat a leader makes an extra entry whenever that would spare the escrows in it 800 ms of waiting in all, and its machine has idle CPU. It sleeps between entries, and never while it commits one. A follower that commits can do without gets the extra entries with the beat's.

## The table

This is a model, which replays 22,000 routes of a real `meridian` run at 10 million an hour. Each hop takes 12 ms beyond its wait. The cost is the part of a payment's score that depends on beats, at 5.5 ms an entry and 0.35 a packet. The whole score was 4.5 ms in `national`.
With 7 ms a hop, the model gives today's design 473 and 734 ms, where that run had 477 and 783.

| Rule | p50; p99, ms | Entries; packets to and from connectors | Cost, ms |
|---|---|---|---|
| A beat of 100 ms, and 200 for answers | 509; 784 | 0.153; 1.27 | 2.02 |
| 50 ms at every ledger | 355; 527 | 0.293; 2.05 | 3.05 |
| 50 ms at the nine busiest | 431; 691 | 0.185; 1.68 | 2.33 |
| 50 ms at the busiest 24 | 372; 583 | 0.239; 1.97 | 2.73 |
| No grid: an entry once its commands have waited 1,000 ms in all | 366; 602 | 0.199; 1.80 | 2.44 |
| … 500 ms | 324; 522 | 0.254; 2.21 | 2.89 |
| **The grid, and an extra entry on a quarter beat that spares 1,000 ms** | 353; 577 | 0.238; 1.99 | 2.72 |
| … 600 ms | 323; 521 | 0.287; 2.30 | 3.11 |
| … 2,000 ms | 404; 649 | 0.194; 1.65 | 2.36 |

Escrows reach a ledger in bursts, from one entry of a neighbour, and verdicts in one burst for each beat of the answers. A rule that counts what waits acts just after a burst, so it puts ledgers in phase along each busy route without anybody choosing phases.
The rule with no grid is a little better on paper. We kept the grid since ticks, heartbeats and the wallet's commands ride on it, which the model leaves out.

## What lost in the model

These have 20 ms a hop, as in `national`, where today's design has 568; 851 for 2.02.

| Option | p50; p99, ms | Cost | Why not |
|---|---|---|---|
| Answers wait 100 ms and not 200 | 518; 776 | 2.66 | It buys a third of the time that extra entries do for the same cost. |
| That, with all ledgers in step, just after the seals come | 546; 820 | 2.63 | The verdict saves 73 ms, and forwarding loses 98. |
| That, with only the edge ledgers in step, and the nine busiest at 50 ms | 410; 661 | 2.95 | It gains 28 ms over random phases, needs each ledger to know its place, and has the edges want the CPU at once. |
| Locking every hop at once | | | Not modelled. It takes a packet and a signed consent for each connector, on links that carry a payment now and then. |

## What each change gains by itself

These are audited runs on 32 quiet cores, one each. `ring-of-two` at 20 million an hour is as dense as `national` at its target. Counts are for one payment.

| | p50; p99, ms | CPU, µs | Packets | Wake-ups | Score |
|---|---|---|---|---|---|
| Neither | 463; 705 | 1,704 | 4.61 | 5.10 | 2.63 |
| Extra entries, and no doze during a commit | 304; 503 | 2,003 | 5.90 | 6.54 | 3.18 |
| **With lulls between entries** | 326; 560 | 1,884 | 5.62 | 5.28 | 3.01 |
| With those, a worth of 400 ms, and answers that wait 100 ms | 249; 424 | 2,288 | 6.86 | 6.05 | 3.66 |

Here the same network is dealt out to seven groups of four cores. A task of higher priority takes from 5 to 40% of each group, in bursts of 8 ms, as a host does.

| | p50; p99, ms | CPU, µs | Packets | Score |
|---|---|---|---|---|
| Neither | 478; 734 | 1,610 | 4.59 | 2.53 |
| **Extra entries and lulls** | 377; 672 | 1,869 | 5.39 | 2.95 |
| With a worth of 400 ms, and answers that wait 100 ms | 286; 513 | 2,041 | 6.59 | 3.36 |

**So the time is not free.** It costs about a tenth more CPU and a fifth more packets, while those are idle. Our first pair of runs, on a noisy machine, had shown no cost.
On one Meridian at 10 million, with the other changes of that day, p50 and p99 fell from 457 and 697 ms to 319 and 506, at the same CPU. Forwarding fell from 184 ms to 86, and settling from 58 to 21. Answers that wait only 100 ms took that to 270 and 467, and the score from 2.56 to 3.07.
The lazy feeding of the spare follower was not measured alone.

In `national`, once it had settled, p50 and p99 were about 530 and 950 ms, where they had been about 680 and 1,300 on other machines. Ledgers made 0.24 entries a payment and not 0.15, and the median machine was 27% idle and not 36%.
**So answers still wait 200 ms there.** We built a rule by which a notary with idle CPU asks for only 100, and it gave one Meridian 260 and 415 ms. It was left out, since `national`'s machines have no such room, and its slowest notaries would get twice the batches. An operator with cores to spare gets the same from `beat = '100ms'` on the notaries.

## What stands in the way

- **`regional` at 30 million** passes on 32 cores with its data in memory, at 297 and 535 ms. On the one disk it was as prompt for 25 s. The host then slowed the disk, and the network did not recover. It asked for up to 12,000 syncs a second.
- **The score at 2.5 million** is 7.5 with the beat set to 200 ms, and 12.8 by default, against a mark of 9.
- **`meridian` at 2 million** was not measured again on a quiet machine. On ten cores of a full one, of which the host took a tenth, strain set the longest beat, and its p99 was 1,013 ms.
- **Under the longest beat the verdict is now the longest phase,** at 140 ms on a quiet machine and 220 in `national`. It needs all seven members, so one slow machine among them delays every payment, and has members vote directly, which is dearer for all.

## Idle time, and not strain

Strain is how late a process wakes. A virtual machine wakes late with half of its cores idle, so strain would have turned the extra entries off just where there was room for them.
A node now also reads the idle share of its cores. An entry must spare more as that falls below 30%, and none is made below 15%, or while it is unknown. A wait for the disk is not idle time, and a leader with an uncommitted entry makes no extra one.

Our first trial had no such brake. `ring-of-two` at 10 million, on ten busy cores and under a profiler, made 0.62 entries a payment and paid 59%.

## The doze

A crowded node slept up to 12 ms after any round beyond a burst of four. A hub's leader had used its burst up on callers' messages, and so slept between proposing, syncing and hearing its followers: the three places where it could least afford to.
A core may now name a lull, in which nothing would be done sooner for being read. A leader's lasts to the next quarter beat, unless it holds a universal escrow, and is empty while it commits. The shell does not sleep through a running job, which has the same thread.
