# Recovering under load

**Problem.** [The test of power cuts and partitions](many-machines.md#power-cuts-and-partitions) failed at 55M/h on 124 cores: one hub
never recovered. We made its workload, faults and marks again from that record (a second reader found the marks the same), and sampled every node's status every 2 s. Nodes kept the
same places in all the runs. Each run had the changes of those before it, and whatever else had been committed meanwhile.

| # | With | Paid | Within 1 s, 5 to 17 s (99%) | Paid, to 110 s (80%) | Within 1 s, from 160 s (99%) | Held too long | CPU stolen |
|---|---|---|---|---|---|---|---|
| 1 | 76ace98 | 68% | 99.7% | 76% | 25% | 103,213 | 3.3% |
| 2 | A | 69% | 99.9% | 80% | 27% | 37,408 | 4.4% |
| 3 | B, C | 72% | 90.7% | 70% | 79% | 1,620 | 4.0% |
| 4 | D, at 20 ms | 68% | | about 67% | | not audited | 4.9% |
| 5 | D, E | 67% | 0.1% | 68% | 77% | 10 | 7.7% |
| 6 | F, G | 73% | | about 69% | | not audited | 3.3% |
| 7 | H | 75% | | about 70% | | not audited | 1.3% |
| 8 | I: **passed** | 90% | 100% | 92% | 99.9% | 0 | 0.8% |
| 9 | f8818a4: **failed** | 78% | **94.4%** | 85% | 99.7% | 0 | 4.0% |
| 10 | dc2ae83, [after run 9](#why-run-9-failed): passed | 89% | 100% | 90% | 100% | 0 | |
| 11 | dc2c3b8: passed | 91% | 100% | 90% | 100% | 0 | 0.6% |
| 12 | eeef940: passed | 85% | 100% | 88% | 100% | 0 | 0.8% |
| 13 | 3a38217: **passed** | 91% | 100% | 89% | 100% | 0 | 0.7% |
| 14 | 9c90845: [**failed**](#why-run-14-failed) | 86% | 100% | 88% | **98.2%** | 0 | 2.8% |
| 15 | f018e4b, logging: [**failed**](#why-run-15-failed) | 88% | 100% | 91% | **98.7%** | 0 | 1.2% |

Runs 10 to 15 were each on other machines, with the nodes dealt out afresh, once. Run 10's faults came 0.9 s early, and one of its machines lost
40 to 50% through the first mark. Run 12's machines seem to have been slower: a payment cost 2.55 ms against 2.06, and the notaries, whose code had hardly changed, rose with the rest.
Run 13 (2.01 ms) was made by someone who had written none of the code. The list of faults had not been kept, so it was read back from the samples of runs 11 and 12,
which agree with each other and with the test's table. Each fault began within 0.1 s of its time. Payments were back at their pace 10 s after the last restart.

No audited run had any other breach. Runs 4, 6 and 7 had plainly missed a mark; their figures are the driver's. "Stolen" is what the hosts took back, as
a mean over the machines. In run 5 four lost 29 to 47%, one of them a notary's, and we then replaced those four. A 50 s trial of D, with only
the first fault, paid nearly everything and misled us: run 4 did not. With one run each and such noise, no single gain is proved by the table.
A, B, F and G have tests that we saw fail without them.

**A. Streams that were behind never caught up** (bb9dda4). This was the failure. After a failover every caller is behind, and each read
the book for itself, out of one budget. A hub's 36 streams went from 3,500 changes behind to 200,000, and replies wait for their streams. Now
one page serves every stream whose cursor it passes, and `ledger_watchers_behind` shows it. We had blamed the wallet's sweep.

**B. Copies of a verdict queued** (c05510f), up to seven of each, once any had to wait. A hub held 52,000 escrows. We inferred this cause, and E and H
may have been more of it.

**C. A full wallet refused reads** (bd6995b). Its follower could not resume, and sent every order again: 250,000 in 5 s. Then it spent 30 s
being told the past, and saw no offers meanwhile. Reads now have their own bound, the past ends where the live feed began, and offers overtake it.

**D. The busiest wallet fell seconds behind its own input** (04c8273), and those who paid it found it silent. Long rounds now narrow its gate.

**E, H. Verdicts and acknowledgements took their turn with eighty callers** (e02d22f, 1028de2). A leader short of CPU locked money faster than it
settled it. Links to replicas and notaries are now read first. That alone left 37,000 held on the hub; with four times the room, under 10,000 in the same stretch.

**F. A swamped notary dropped the blocks that it had asked for** (3222c68), if they took over 100 ms, and asked again.

**G. Lapses waited for prompt observations to end** (39817dc). Under load they do not: one refund took 12 s.

**I. A hub's leader got a third of a core** (a905c10), its equal share of a full machine, and 38% of payments queued behind it. On several
machines, wallets and connectors now give way to replicas.

## Why run 9 failed

We suspected the narrower gate, and a cold start. It was neither. We played the first 20 s alone, by turns, while a real-time loop took
a share of each core of some machine. The figure is the mark's: paid within a second, from 5 to 17 s. Each is one run.

| Taken | a905c10 | f8818a4 | 6df4da0 | With e5751ad | 3079207 |
|---|---|---|---|---|---|
| Nothing | 100% | 100%, twice; once on fresh machines | | | |
| 35% of the collector's machine | **61%** | **59%** | **42%** | | 100% |
| 60% of it | | **61%** | | 100% | **95%** |
| 60% of another member's | **85%** (a) | **85%** (b) | | | |
| 55% of a hub's | | | | 100% | |
| 60% of one for the whole run, and of all for 3 s | | **43%** (a) | | | 100% |

The hosts also took (a) 20 to 35% of the collector's machine, or (b) 45% of a hub's. The last column, and f8818a4's 61%, are from a second set of machines.

**The collector had no slack, and neither had the log.** At 55M/h its deciding thread was two thirds busy, and waited for the checking threads besides. Once it was 100 ms late the others turned to the
log, which took five copies of each observation and so carried just about 55M/h: the backlog neither grew nor cleared. The other machines were 60% busy.
Run 9's own samples by machine were not kept, so this reproduces its miss, and does not prove that it was the same.
What helped most was [fewer copies in the log](starvation.md) (e5751ad); taking signature checks off that thread (6df4da0) was not enough alone.
[Two more changes](many-machines.md#why-a-committee-never-regained-its-pace) keep a committee on the unanimous path, and bring it back there.

## Why run 14 failed

It had run 13's workload, faults, marks and placement, and each fault began within 0.1 s of its time. It was not repeated. There was no breach, and
payments were back at their pace some 12 s after the last restart. But of the 306,369 begun from 160 s, 5,610 were not paid within a second; 3,063 are allowed.

**Verdicts stopped for 0.3 to 0.4 s, at 160 s and at 172 s,** as they had at 144 s. The six busy ledgers that we looked at went on preparing and executed nothing. Each time the
committee then decided by its log, for some 20 blocks, and payments took up to 2.3 s. In the mark's other 15 seconds, p99 was 370 to 680 ms. **We do not know why the
unanimous path stopped.** No member logged anything, and in those seconds the hosts took at most 2% of the collector's machine and 11% of another member's. Run 13 had no such pause:
from 134 s nothing took over 700 ms.

**These machines were slower,** which left less room. From 5 s to 17 s, before any fault:

| Code | Machines | Nodes' cores | Payments open in wallets | Stolen, over the whole load |
|---|---|---|---|---|
| 3a38217 | Run 13's | 34 | about 1,500 | 1.1% |
| 9c90845 | Run 14's | 43 | about 2,600 | 2.8% |
| 619c45d, for comparison: 60 s, no faults, not audited | Run 14's | 42 | about 3,400 | 4.2% |

The notaries, whose own code had not changed, rose with the rest, from 8.2 cores to 10.2. So the higher cost is not from the changes since 619c45d. The comparison
had no restart, so it does not say whether the pauses are. Run 13's 1.1% is worked out here as run 14's was; the first table keeps the figure recorded at the time.

## Why run 15 failed

A member that is briefly late costs less when the committee has room, so we [made its deciding thread cheaper](speed.md#on-a-faster-machine), and logged its long rounds, slow writes and missing votes.
An earlier try at this, on 3a5a8db, lost its records before anyone had read them.

**The driver passed run 15, and we do not.** By our mistake every fault came 2.3 s early, which gave it that much longer to recover. With the marks moved to match, the last had 98.7%, and not 99.5%.

**The committee never paused** after the last restart, and Pebble never stalled. So run 14's pauses are still unexplained, and one run does not show them cured. This time one machine of four cores was 85 to 90% busy, 5 to 9% of it stolen,
until 163 s. It held a hub's leader and three wallets, and 98% of the last slow payments touched one of those. We had dealt that replica out as a follower.

**A wrong guess:** that wallets give way too far to replicas (I, above). We kept that placement, took 20 or 23% of that machine's cores, and changed the priorities by turns in windows of 12 or 20 s, without faults. These are medians of the windows at 23%:

| | As it is | Wallets as high as replicas |
|---|---|---|
| Paid within 1 s | 99.86% | 99.94% |
| p99 to or from those wallets, ms | 979 | 875 |
| p99 of others through the hub, ms | 587 | 769 |

That moves the wait and does not remove it. It won four of ten pairs, where we had asked for eight beforehand. (Those ten were added when six windows of each at 20% had shown no difference.) Lowering the connectors did no better.
**So we have no fix, and did not run the test again.** 55 million an hour leaves 124 such cores too little slack, unless a hub's replicas, any of which may lead, are kept apart from busy wallets. Having a strained leader hand over might do that by itself. We tried neither.

## What is left

- **A collector that loses 60% of its machine can still cost the first mark.** The log alone then has, we estimate, 4,500 payments in hand, and above 4,096 members
  tell wallets to hold back. That may be why an earlier build did better; we have not tested it.
- **Cutting off a third of the machines stops 95% of payments,** and they take some 10 s to resume once it heals.
- **A notary that came back under this load took 50 s to catch up** in run 9. Until then it is one of the f, and cutting off two more stops
  the committee. It must wait for the log's backlog, which [now clears twice as fast](starvation.md), and a snapshot's late pieces are now taken.
  It still takes every new signature meanwhile: nearly out of CPU, it needed 12 s to make up 14.
- **Hubs still change leader** two or three times in the 15 s after a power cut everywhere. That was not counted again after run 9.
