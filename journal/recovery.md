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
| 9 | f8818a4, the final code: **failed** | 78% | **94.4%** | 85% | 99.7% | 0 | 4.0% |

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

## What is left

- **Run 9 missed a mark before any fault.** The committee's members kept level, but the network was still clearing a backlog from its first
  seconds. These machines have little to spare at 55M/h. It also paid less than run 8: it had more CPU stolen, and a gate that narrows further
  under a lasting backlog (b70d114). We did not separate the two.
- **A notary that came back under this load took 50 s to catch up** in run 9. Until then it is one of the f, and cutting off two more stops
  the committee. It must wait for the log's backlog, which [now clears twice as fast](starvation.md), and a snapshot's late pieces are now taken.
  It still takes every new signature meanwhile: nearly out of CPU, it needed 12 s to make up 14.
- **A strained wallet's gate nearly closes** when payments take over 400 ms for any reason: to 20 a second, of 1,000.
- **Hubs still change leader** two or three times in the 15 s after a power cut everywhere.
