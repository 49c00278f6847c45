# The slowest 1% with 50,000 in flight

**Problem.** With 50,000 payments waiting on their receivers, prompt ones had the same median as in `meridian`, and a p99 of
1.4 to 2 times its. The limit is 1.25.

**Wrong guess.** We had blamed the collection of garbage among 234,000 held escrows. A trace of the busiest replica at 10 million
an hour showed collections of 40 to 130 ms, but in slices of at most 10 ms, with the core running between them.

**What the trace did show** was each checkpoint taking the replica's only thread for 35 to 55 ms at a stretch: 13 ms in the core,
encoding held escrows, and the rest in a job that builds and sorts Pebble's batch. We had thought of a job as running beside the
core. On one thread it does not: Go gives it 10 ms each time the core yields, and hardly looks at the sockets while anything is
runnable. All of a ledger's replicas checkpoint at the same entry, and a payment meets four or five ledgers twice each, so several
payments in a hundred met one. In `meridian` nearly every escrow settles between two checkpoints. With slow receivers most are
written twice, and the stall is longer.

**Options.**

- *Smaller checkpoints* shorten each stall and multiply level 0's files, which [history.md](history.md) shows to be dear. Not built.
- *Two threads for good* was measured in [pacing.md](pacing.md): the process then wakes for every message.
- *A job that sleeps now and then* would need a hook inside Pebble's sort. Not built.
- **A second thread, borrowed** for a checkpoint or a compaction and then given back (e707933). Changing `GOMAXPROCS` stops the
  world about as briefly as a collection does. Held escrows never change, so their encoding moved into the job too.

**Measured** by turns on a quiet 32-core VM, at 10 million an hour: `meridian` for 50 s, then `inflight` for 72 s. Figures are p99 in
ms of prompt payments that start after the first 10 s, as the marks count them, from `lab/scripts/stages.py`.

| Seed | fa9f3d0: `meridian`, `inflight` | | 02f8b60 | |
|---|---|---|---|---|
| 211 | 204, 353 (the VM's first run) | 1.73x | 142, 150 | 1.06x |
| 212 | 170, 238 | 1.40x | 131, 144 | 1.10x |
| 213 | 168, 229 | 1.36x | 124, 142 | 1.15x |

The slowest 1% had spent 69 to 75 ms between their first and last hop's execution, which is one stalled ledger; now they spend 11 to 14.

**What it cost.** Ledgers' CPU in `inflight` went from 3.76–3.98 to 3.99–4.04 ms a payment. Counting the first 10 s, two of the three
new `meridian` runs were worse (p99 276 and 237 ms, against 162 and 169), from a slow first second or three that we did not explain.

The same commits let the monitor thread of a wallet or a connector sleep for 25 ms instead of 3, since neither waits on a sync
(93d86d0). At 2 million an hour that thread had been 8% and 13% of their CPU. Connectors went from 1.17–1.27 to 1.04–1.06 ms a payment
in `meridian`, and wallets from 1.59–1.64 to 1.49–1.51.

**Left.** Most of the remaining tenth is probably liquidity: with so much money held, about one proposal in 30 meets a connector's limit,
and the payment must ask another.

## Again, on the final code

On a quiet VM, dc2c3b8 had a prompt p99 of 133 ms in a full `inflight`, and 99 ms in 60 s of `meridian`: **1.34x, which misses the limit.** At f8818a4 those were 127
and 126. So it is `meridian` that has moved, by one run of each. We then ran eeef940 by turns as above, but had no quiet machine. These are p99s of whole runs, all of which passed.

| Seed | 361 | 362 | 363 | 364 | 365 | 366 |
|---|---|---|---|---|---|---|
| `meridian`, `inflight`'s prompt payments, ms | 254, 405 | 336, 133 | 695, 496 | 338, 374 | 601, 508 | 868, 609 |
| Seconds waited for the host's CPUs | 141, 441 | 306, 11 | 626, 1,084 | not known | | |

They say nothing about the ratio. The one quiet run among them had 133 ms again. The last three pairs were on another VM, and we do not know why they
were so slow; a replica's [second thread](starvation.md#after-a-blackout), which is new, has not been ruled out.

## Runs of equal length

Those slow pairs were on a slower processor, and the second thread [costs nothing that we can see](speed.md#round-the-core). The 1.34x had also set 360 s against 60. So we ran 3a38217 for 100 s of each, by turns, at 10 million an hour.
The figures are p99s in ms of prompt payments from the 40th second, when 50,000 are in flight.

| Seed | `meridian` | `inflight` | | Seconds waited for the host |
|---|---|---|---|---|
| 631 | 150 | 232 | 1.55x | 191, 442 |
| 632 | 91 | 128 | **1.41x** | 1, 4 |
| 633 | 120 | 127 | 1.06x | 3, 6 |

**One quiet pair misses the limit, and one meets it.** On a quiet VM `inflight` has always had 127 to 133 ms since f8818a4. It is `meridian` that ranges from 91 to 126. To be safe `inflight` would need about 113.

We then tried three more designs, one run of 80 s each on 55e16fd (seed 635). **That VM was short of CPU, and most of all in the runs without them, so this shows their costs and not their gains.**

| For replicas | p99 | Ledgers' CPU, ms | Ledgers' memory, MiB | Waited, s |
|---|---|---|---|---|
| As they are (`meridian` had 315, and waited 554 s) | 328 | 3.82 | 5,394 | 112 |
| A third as many collections (`GOGC=300`) | 165 | 3.92 | 9,502 | 88 |
| A quarter as many checkpoints (16 MB) | 156 | 3.79 | 9,063 | 40 |
| Two threads for good | 141 | 4.56 | 5,676 | 39 |

None came near 113, and each costs 3.6 GiB or more, or a fifth of the ledgers' CPU. We kept none. Each is a change of one line, and was not committed.

**What seems to stand in the way** is no single stall. In the quiet pairs a payment cost 17 to 18% more CPU with 50,000 in flight, and every kind of node paid part of it: ledgers 14 to 17%, notaries 19%, connectors 26 to 29%, wallets 13 to 14%.
Some of that is the run's tail, when the slow payments end. The median is 9 to 11 ms longer, and the slowest 1% lose most between their first hop and their last, as they do in `meridian`.

## At the workloads' own rate

All of the above is at 10 million an hour. We had never compared the two at the 2 million for which they were written, where receivers wait 2 to 3 minutes.
These are full runs, by turns, on the slower of our two kinds of machine. `inflight`'s figure is from the 200th second, when 50,000 are in flight, and `meridian`'s from the 10th.

| Code, seed | `meridian`: p50, p99 | `inflight`'s prompt payments | | Median second's p99, in the best and worst tenth of each |
|---|---|---|---|---|
| 9c90845, 731 | 40, 128 | 35, 96 | 0.75x | 57–95; 55–81 |
| 3a5a8db, 732 | 43, 157 | 35, 102 | 0.65x | 54–119; 48–74 |

**The limit is met there.** Holding money does not make payments faster: `meridian` ran first in both pairs, just after a peak check, and had the slower stretches. Their best tenths are alike, so
we read this as no difference that this machine can show. With half its cores idle, the extra collecting and checkpointing delay nobody.

The three designs above are in 372f36b. We began to compare them on six machines of 8 cores, at
2 million an hour, and gave up after one run of each workload on each: those machines were full. `meridian`'s p99 ranged from 466 to 2,179 ms among them, and two of its six runs missed their marks, as did three of `inflight`'s.
None had a breach. That try did find that no large network could start where the kernel's outgoing ports begin at 16384 (4ec0fe4).

## The three designs, by turns

A quiet machine at last let us compare them: f018e4b with 372f36b's switch, 100 s at 10 million an hour, in another order for each seed. The figures are p99s in ms of prompt payments from
the 40th second. All thirteen runs passed, and none waited more than 17 s for the host.

| | Seed 741 | 742 | 743 | Ledgers' CPU, ms | All memory, GiB | Disk a payment, kB |
|---|---|---|---|---|---|---|
| `meridian` | 113 | 90 | 90 | 2.6–2.7 | 7.7–7.8 | 15–16 |
| **`inflight`, as it is** | **119, 1.05x** | **108, 1.20x** | **84, 0.93x** | 3.0–3.2 | 10.7–10.8 | 17–18 |
| … a third as many collections, in every node | 116 | 120 | not run | 3.2 | 17.7–17.8 | 17–18 |
| … two threads for each replica | 115 | 112 | not run | 3.7 | 11.0 | 17–18 |
| … a quarter as many checkpoints | 88 | 95 | 88 | 3.0–3.1 | 14.8–15.1 | 22 |

**The limit is met in all three pairs, and the aim of 1.05x in two, once only by rounding.** Nothing was done for it since the pair that had 1.41x, so we credit this machine, on which a payment costs a fifth less. On a fuller one it may be missed again.

Collections and threads change nothing, so what is left of the difference is the checkpoints. Fewer of them took 31 and 13 ms off, and once added 4. They cost 4 GiB, a quarter more disk over these 100 s, and up to four times the log to replay
at a restart. **We kept the code as it is.**

At 2 million an hour, the same code's full runs (seeds 771, 773) had 35 ms, and 43 from the 200th second: 1.23x.
