# From 14 to 30 million an hour

**Problem.** With [pacing](pacing.md), a short run passed at 14 million an hour on a busy machine. Nothing had run at full length or
under overload. Every run below was on a quiet 32-core VM, of `meridian` unless it says otherwise. A star marks the first run on
a fresh VM. Those were always slower; we think that memory is dear when first touched, but did not prove it.

| Commit | Million/h, s, seed | Result | p50, p99 ms | CPU ms | MiB |
|---|---|---|---|---|---|
| 8489e53 | 20, 40, 101* | **collapsed**: 4% paid, 244,953 escrows held too long | 6,951, 53,731 | | 28,031 |
| | 16, 60, 102 | passed | 204, 519 | 4.93 | 10,764 |
| … `GOGC=300` | 20, 40, 101 | passed | 188, 403 | 4.18 | 15,647 |
| 5f9ba95 (`GOGC=200`) | 20, 40, 103* | **failed**: 94% paid, 184,059 held too long | 1,559, 30,199 | 5.48 | 21,566 |
| | 40, 25, 104 | **failed**: 73% paid, 302,314 held too long | 1,918, 27,036 | 4.40 | 24,365 |
| … one thread a notary | 20, 40, 103 | passed | 135, 295 | 4.02 | 13,087 |
| | 20, 120, 105 | passed | 130, 314 | 4.06 | 16,439 |
| 6ceb15f | 20, 40, 106* | passed | 216, 540 | 4.01 | 10,430 |
| | 20, 40, 106 | passed, with a notary paused that sat on no committee | 122, 259 | 4.10 | 10,268 |
| | 27, 35, 108 | passed | 210, 378 | 3.07 | 10,708 |
| | 50, 22, 107 | overload: 79% paid, 58% within 1 s, no breach | 762, 4,924 | 2.33 | 12,510 |
| | `lone`, 20, 109 | passed | 12, 43 | | 4,933 |
| | `storm` 2, 25, 110 | passed: the last refund 692 ms after its deadline | 31, 301 | | 8,544 |
| cb99329 | 30, 300, 115 | **failed**: 99.93% paid, 98.2% within 1 s, 83% in the worst slice | 382, 1,234 | 2.81 | 15,448 |
| | 60, 25, 116 | overload: 58% paid, 36% within 1 s, no breach | 870, 4,994 | 2.81 | 14,091 |
| | 20, 30, 117 | passed, with the busiest notary paused for 3 s | 162, 954 | 4.09 | 10,199 |
| bc4242e | `inflight` 10, 72, 118* | passed, beside four generators; prompt p99 295 | 93, 270 | 8.40 | 12,715 |
| | 10, 50, 118 | passed | 66, 149 | 6.92 | 8,998 |
| | **25, 300, 119** | **passed** | 230, 684 | 3.36 | 14,474 |
| | `universal` 25, 300, 120 | passed | 115, 394 | 3.20 | 12,661 |
| | `race` 10, 120, 122 | passed | 147, 388 | 10.53 | 11,455 |
| 5882c44 | 20, 25, 123* | passed | 195, 456 | 4.07 | 9,612 |
| | `inflight` 10, 72, 118 | passed, with 53,000 open; prompt p99 209 | 65, 194 | 8.65 | 12,619 |
| | 25, 25, 124 | passed | 166, 325 | 3.36 | 10,019 |

**The baseline,** f144b35, by turns with cb99329, at 2 million for 30 s. Up to three generators ran beside them. All passed.

| Seed | Baseline: p50, p99, CPU ms | cb99329 |
|---|---|---|
| 111 | 139*, 309, 31.3 | 31, 59, 16.4 |
| 112 | 124, 216, 32.3 | 28, 50, 15.7 |
| 113 | 101, 186, 33.6 | 27, 54, 15.7 |

The baseline also passed 20 s at 5 million (seed 114: 186, 483, 16.3). We did not look for its limit.
It passed the full 300 s at 2 million too, on another 32-core machine (seed 1: p50 90, p99 162, 33.9 ms of CPU, 8.2 GiB).

## The limit was feedback, not cost

The same workload passed or collapsed depending on its first second. Several changes went in between runs, so the table does not
separate their effects.

1. **Questions.** Ledgers asked every notary about every overdue escrow twice a second: by arithmetic, 490,000 questions a second
   each. Repeats now thin out as more escrows are held (fc94a2b). The next failure paid 94% instead of 4%.
2. **Observations.** Under overload, notaries spent a quarter of their time counting blocks. Once the log was 2 s behind, each
   member also published every payment that already had a seal, seven copies in all, ahead of those that needed the log. Now a
   seal excuses an observation for 5 s, even one that is queued, and afterwards it waits behind prompt ones (2eba33f).
3. **The gate** closed at 3 ms of strain, and at 40 million it still let in 11,000 a second. It now closes at 1 ms (5aa5801).

No run after these had a breach.

## Smaller things

- **`GOGC`. A wrong guess.** At 200 (5f9ba95) against 100, CPU was 4.02–4.06 against 4.01–4.10 ms, for about 3 GiB more. Removed in 7266cd1.
- **Go's monitor thread** now keeps 3 ms of timer slack, and threads that run rounds 0.1 ms. With the other changes in 5f9ba95, the
  machine switched context about 310,000 times a second instead of 407,000.
- **A second thread for notaries** costs about 0.15 ms a payment, and was not by itself the cure we hoped for. It stays because
  the busiest notary averages over 0.8 of a core at 25 million.
- **Notaries' compactions** took 26% of a profile that included the idle end of a run, and 6–9% under load once each table had files of its own.

## From 25 to 30 million

Two causes were removed: the slot index's growth ([history.md](history.md)), and the stall at each checkpoint
([in-flight.md](in-flight.md)). By turns, at 30 million for 35 s:

| Seed | 76ace98: p50, p99 ms, CPU ms, MiB | 1f42111 |
|---|---|---|
| 221* | **failed**, 94.9% paid: 499, 3,122, 2.90, 11,754 | **failed**, 98.5% paid: 423, 1,383, 2.73, 10,975 |
| 222 | 266, 479, 2.79, 11,236 | 231, 382, 2.82, 10,409 |
| 223 | 266, 530, 2.84, 11,301 | 233, 445, 2.82, 10,496 |

In both runs of seed 221 the VM waited over 70 s for its host's CPUs, against about 1 s in the others. CPU a payment did not fall: a
paced machine spends whatever it saves on smaller batches.

## Overload: how wide to leave the gate

This gate has since been [replaced](gate.md).

Offered 60 million for 20 s, the machine paid about 37 million an hour, but nearly half of those took over a second. The gate's window
is what a wallet can bring to the receiver in 400 ms, and settling then takes as long again. Narrowing it for good would refuse
payments after every stall. So it narrows only once the oldest order has waited 3 s, and not while a restarted wallet is warming up.

| Window, once overloaded | Paid within 1 s, millions an hour: seeds 221, 222, 223 | p50, ms |
|---|---|---|
| 400 ms, 76ace98 | 26.8, 25.0, 26.6 | 740–866 |
| 400 ms, 1f42111 | 22.0, 23.2, 25.5 | 821–911 |
| 170 ms, b70d114 | 27.8, 31.0, 28.4 | 419–460 |
| **260 ms, 9e65725** | **29.6, 31.9, 31.3** | 523–558 |

The first two rows ran by turns on one VM, and the last two on another. Rates are of the last 10 s, and so include the last 2 s, in
which the queue has begun to drain. At 170 ms batches are too small: 2.75–3.12 ms of CPU a payment against 2.60–2.82. With the wide
window notaries took 0.76 ms and 2 GiB, against 0.61 and 1.1; we take it that batches missed their time and went through the log.
About one paid payment in seven is still late, probably from waiting at the gate. We did not build refusing those sooner, since the
backlog of a passing fault looks the same.

## At f8818a4

f8818a4, on two VMs whose memory had been written beforehand. Runs are of full length unless one is given.

| Workload, million/h, seed | Result | p50, p99 ms | CPU ms | MiB |
|---|---|---|---|---|
| `meridian` 2, 251–253, 30 s: the baseline, by turns | passed | 90, 139; 84, 144; 87, 180 | 34.6, 30.9, 32.1 | 6,047–6,079 |
| … and the final code | passed | 25, 45; 23, 42; 23, 40 | 15.7, 14.3, 14.1 | 6,131–6,166 |
| `lone`, 260, 20 s | passed | 14, 75 | | 4,920 |
| `storm` 2, 261, 25 s | passed | 32, 265 | | 8,291 |
| `meridian` 10, 257, 60 s | passed | 67, 126 | 7.24 | 8,963 |
| **`meridian` 30, 254** | **passed**: 99.56% within 1 s in the worst slice | 301, 595 | 2.83 | 12,431 |
| `universal` 30, 256 | passed | 137, 286 | 2.69 | 10,661 |
| `inflight` 10, 257 | passed; prompt p99 127 | 62, 121 | 7.73 | 13,740 |
| `chaos` 10, 258 | passed | 68, 564 | 7.31 | 10,856 |
| `grief` 10, 259 | passed | 64, 127 | 7.45 | 10,737 |
| `race` 10, 262 | passed | 141, 536 | 10.15 | 10,509 |
| `slow-ledger` 10, 264 | passed | 46, 18,058 | 6.42 | 11,929 |
| `meridian` 60, 263, 265, 266, 20 s | overload: 63–64% paid, 53–55% within 1 s, no breach | 523–579, about 4,900 | 2.51–2.56 | 11,520–11,697 |
| `meridian` 15, 271, 40 s, a third VM's first run | passed | 180, 334 | 4.76 | 9,147 |
| `crowd` 15, 271: by arithmetic 500,000 in flight from 150 s | passed; prompt p99 306 | 95, 255 | 7.35 | 32,469 |
| `meridian` 35, 272 | **failed**: 77.5% paid, 75.5% within 1 s, no breach | 416, 1,396 | 3.15 | 13,309 |

At 35 million only 27 were paid, which is less than passes. That VM may have been slower, 157,000 payments were refused for want of
liquidity, and the narrowed gate may hold a machine below what it can carry. We have not separated those.

What the changes cost under faults: at 10 million, 76ace98 passed `chaos` with p99 593 ms and 7.37 ms of CPU (seed 203), and 150 s each of
`grief` with 188 and 7.60 (204) and `slow-ledger` with 6.23 (205). Those are other seeds and single runs, and show no cost that we can tell from noise.

## The final code

After [the gate](gate.md), [memory](history.md#levelling-off), [starvation](starvation.md) and [the committee](many-machines.md). dc2c3b8 was to be the
last commit. Two fault tests then failed, and their fixes made eeef940. Each had a VM of its own, and the second's host was taking back its CPUs.

| Workload, million/h, seed | Result | p50, p99 ms | CPU ms | MiB | Waited for the host, s |
|---|---|---|---|---|---|
| *dc2c3b8* | | | | | |
| **`meridian` 30, 324** | **passed**, the slowest in 909 ms | 269, 506 | 2.84 | 9,781 | 5 |
| `universal` 30, 326 | passed | 134, 258 | 2.70 | 8,129 | 4 |
| `meridian` 10, 327, 60 s | passed | 56, 99 | 7.02 | 7,729 | |
| `inflight` 10, 327 | passed; prompt p99 133 | 65, 127 | 7.74 | 11,495 | 10 |
| `chaos` 10, 328 | passed | 66, 542 | 7.33 | 8,807 | 6 |
| `race` 10, 332 | passed | 125, 351 | 10.55 | 9,046 | 2 |
| `meridian` 60, 341–343, 20 s | overload: 68–71% paid, 45–51% within 1 s, no breach | 797–839, about 4,900 | 2.30–2.38 | 10,943–11,004 | 3 |
| *eeef940* | | | | | |
| `meridian` 2, 321–323, 30 s: the baseline, by turns | passed | 107, 234; 105, 192; 105, 188 | 35.2, 36.4, 35.2 | 6,063–6,094 | |
| … and eeef940 | passed | 30, 51; 27, 47; 28, 51 | 17.5, 16.8, 17.5 | 5,759–5,782 | |
| `lone`, 330, 20 s | passed | 16, 59 | | 4,561 | |
| `storm` 2, 331, 25 s | passed | 42, 413 | | 7,753 | |
| `chaos` 10, 338 | passed | 94, 504 | 7.62 | 8,904 | 148 |
| `slow-ledger` 10, 334 | passed | 56, 16,171 | 6.70 | 10,481 | 105 |
| **`meridian` 30, 336** | **failed**: 95.7% paid, 87.3% within 1 s, no breach | 506, 3,306 | 2.86 | 11,306 | 482 |

## Round the core

eeef940's failure at 30 million left a doubt about borrowed threads. We ran 3a38217, which has those and [the notary's changes](starvation.md#round-the-core), by turns with dc2c3b8, which has neither.
All passed, and they do not differ.

| `meridian` at 30 million/h for 30 s | dc2c3b8: p50, p99 ms; CPU ms | 3a38217 | Seconds waited for the host |
|---|---|---|---|
| 631 | 266, 509; 2.75 | 226, 377; 2.79 | 42, 2 |
| 632 | 223, 394; 2.82 | 215, 348; 2.82 | 1, 1 |
| 633 | 221, 371; 2.82 | 270, 518; 2.76 | 1, 14 |

**Its full run of 300 s then passed** (seed 634): p50 244 ms, p99 452, the slowest 819, 2.82 ms of CPU and 9,755 MiB, with 21 s waited for the host.

On a slower machine, which 10 million an hour nearly fills, three runs each of 30 s had medians of 164 to 203 ms before those changes, 146 to 204 after, and 125 to 204 with no borrowing at all. One run there with
every node being profiled failed, with a p99 of 1,347 ms. So did a full `meridian` at 2 million (seed 611) beside a second network on the same disk: all were paid, but only 88% within a second in its worst 10 s.

## On a faster machine

A newer EPYC, on which a payment costs a fifth less at 10 million an hour. We first asked whether the ledger's changes since 619c45d had cost anything in overload. Offered 60 million for 40 s, by turns (seeds 751 to 753),
3a5a8db paid 78, 80 and 78% of honest payments, and 619c45d 87, 80 and 77%. The first of those six runs was the VM's first.

A profile at 42 million was flat but for one thing: a seventh of a notary's deciding thread went on taking timers from a heap, four for each payment. We tried five small things, judging each by one profile or run.

| | Seen | |
|---|---|---|
| Timers of one instant share a place in the heap | Firing them went from 2.8 s to 0.7, and the deciding threads from 19.4 s to 16.5. The next profile, with the third and fourth changes too, had 18.2 | **kept** |
| Digests use their buffer again | 8.0 s to 6.0, of all nodes' 190 | **kept** |
| So do encoders and decoders | About 1 s of 190, which is noise | no |
| Sorting a notary's writes | The sort cost what it saved | no |
| Building with that profile (`-pgo`) | 1.98 ms a payment against 1.96, and everything is compiled twice | no |

The last three were a few lines or a flag, and were not committed. By turns, at 42 million for 40 s, all passed:

| Seed | 3a5a8db: p50, p99 ms; notaries' CPU, all CPU | f018e4b |
|---|---|---|
| 756 | 247, 465; 0.48, 2.00 | 210, 371; 0.45, 1.96 |
| 757 | 289, 492; 0.46, 1.89 | 197, 461; 0.45, 2.00 |
| 755 | 256, 460; 0.46, 1.94 | 251, 409; 0.43, 1.89 |

Notaries are a twentieth cheaper and payments a little quicker. CPU in all did not move. Six more such runs, with profiles, logging or the changes above, passed too, with p99s from 367 to 836 ms.

**Short runs flattered it.** At full length, f018e4b has:

| Million/h, seed | Result | p50, p99 ms | CPU ms | MiB |
|---|---|---|---|---|
| 40, 758 | **failed**: 99.6% paid, 95.6% within 1 s, no breach | 260, 1,827 | 2.07 | 11,887 |
| 35, 791 | **failed**: 99.87% paid, 97.3% within 1 s, no breach | 176, 1,902 | 2.33 | 11,728 |
| **30, 792** | **passed**, the slowest in 916 ms | 152, 439 | 2.68 | 9,767 |

Both failures kept their marks but for one stretch of 40 to 60 s, which began after about 1.8 million payments. At 30 million the slowest stretch comes there too. At 35 we watched the disk: it took some 500 MB/s throughout, and in that stretch
waiting for it rose from a tenth of the CPUs' time to between a fifth and a third. We suspect that many stores reach a large compaction together, and have not shown it.

Also on f018e4b: `lone` (785) had medians of 11.1 and 11.9 ms, `storm` (786) made its last refund after 230 ms, and of 80 million offered for 20 s (790) it paid 70%, and 50% within a second.

## What stands in the way

- **Above 30 million** the faster machine waits for its disk, and the others are out of CPU. Profiles at 10 million are flat: system calls take a fifth to a third of a
  ledger's, wallet's or connector's time, and signatures a fifth of a notary's. The collector has one deciding thread.
- **Memory.** 300 connectors take 2.8 GiB when idle, so the aim of 10 GiB leaves 7 for all that payments need.
