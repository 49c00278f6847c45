# The figures of earlier versions

This was the manual's page on performance until the data path was rebuilt. [The top rates](three-times.md) has the runs since then.

## Protocol 2

These are from machines of 32 cores, with default settings. [The journal](protocol-2-runs.md) has every run, and which code it used.
They are from before the bugs were fixed, and `world` now misses its target: see [what the fixes cost](cost-of-the-fixes.md).

| | Result | Target |
|---|---|---|
| `meridian`'s highest rate, in runs of 15 s | **27 million an hour,** at 3.2 ms of CPU a payment and 12 GiB. It has not been run at that rate for longer. | **Missed.** It is 0.82 times version 1's, and should be 0.9. |
| `world`: Meridian on four continents | p50 509 ms and p99 1,073 ms, where distance and commits alone need 490 and 1,030 | Met |
| The same with two notaries lying, for 60 s | p99 1,216 ms | Met then. The log has changed since, and `world-seven` now [only just meets its mark](bugs/291-far-liars-get-turns.md) at 150,000 an hour. |
| The same in universal mode, for 20 s | p50 704 ms, against version 1's 922 | Met |
| `flood`: members and a customer attack | Every prompt bystander paid within a second, in each phase of the attack | Met |
| `fresh` and `fresh-wide`: a griefer with endless accounts | Every prompt payment on the besieged corridors paid | Met |
| [Three sites](#on-many-machines-in-brief), 80 ms apart, at 20 million an hour | p99 2,796 ms | **Missed** |

A machine that is offered several times what it can carry refuses most orders, and [breaks limits on time](../docs/threat-model.md#known-gaps). Orders alone [cost no connector anything](known-gaps.md#overload-and-connectors-money) in the runs that were made, but a machine that other programs starve [can lose it universal payments](../docs/liquidity.md#what-universal-mode-can-lose).
But a ledger that gets no CPU for longer than a connector's gap is beyond its bounds, as one that is down would be, and the connector can then lose a universal payment.

## Version 1

The rest of this page is of version 1, before it was defended against floods. Those measurements have not been repeated.

**`meridian` passes at 30 million payments an hour**, for its full 300 s: all but 40 of 2,500,000 honest payments paid, p50 152 ms, p99
439 ms, 2.7 ms of CPU each. That is one run. It **fails at 35 and 40 million,** with no promise broken, and an earlier commit failed at 30 on a VM that was short of CPU.

"The final code" on this page is **f018e4b**. Its figures are from one 32-core VM (AMD EPYC, family 26) that ran the 470 nodes and the driver,
with default settings and real syncs. Those marked ‡ are of eeef940, and † of dc2c3b8, which are earlier and ran on slower EPYCs, as did the baseline. That is
f144b35, the commit in [lab/scripts/BASELINE](../lab/scripts/BASELINE). Each is one run of full length, on a seed not used before, unless it says otherwise. [journal/speed.md](speed.md) and [acceptance.md](acceptance.md) list every run.

| | Must | Aim | Baseline | Final | Seeds |
|---|---|---|---|---|---|
| `meridian` passes at, million/h | 10 | 20 | 2; 5 for 20 s; no higher tried | **30** | 792 |
| `universal`, `inflight`, `race` | 2 | 10 | | **2** each; 30†, 10†, 10† | 772–774; 326, 327, 332 |
| `slow-ledger`, `grief`, `chaos` | 2 | 10 | | **2** each; `slow-ledger` and `chaos` 10‡. `grief` last ran at 10 on f8818a4 | 775–777; 334, 338 |
| CPU per payment at the highest rate | 9 ms | 4 ms | 16.3 ms at 5 million/h | **2.68 ms**, and 0.28 in the driver | 792 |
| CPU per payment at 2 million/h | | | 35.2–36.4 ms | **14.1 ms**; 16.8–17.5‡ by turns with the baseline | 771; 321–323, 30 s |
| p99 at 2 million/h | 400 ms | 150 ms | 188–234 ms | **35 ms**; 47–51‡ by turns | the same runs |
| A lone four-hop payment, median | 80 ms | 25 ms | | **11.1 ms** atomic, **11.9 ms** universal | 785, 36 of each |
| p99 of prompt payments with 50,000 in flight | 1.25x | 1.05x | | **1.05x, 1.20x, 0.93x** at 10 million/h, and **1.23x** at 2: **the aim is missed** in two, and met in a third only by rounding. On slower machines [earlier code](in-flight.md) missed the must, with 1.41x and 1.55x | 741–743, 100 s; 771, 773 |
| … with 500,000, at 15 million/h | | 1.05x | | **Aim missed** at f8818a4, which passed its marks in 31.7 GiB. Not run since | 271 |
| 20,000 deadlines in one second, all refunded in | 5 s | 2 s | | **0.23 s**; the slowest prompt payment took 199 ms | 786, 25 s |
| Memory, all nodes | 20 GiB | 10 GiB | 5.9 GiB at 2 million/h for 30 s | **9.5 GiB** at 30 million/h, and 7.1 at 2. `inflight` at 10 million **misses the aim,** with 10.8 | 792, 771, 741 |
| Offered twice its capacity, paid within a second | 70% of capacity | 90% | | **40 million/h** of 80 offered, which is 95% of the 42 that passes in short runs | 790, 20 s |
| Disk growth per payment, all nodes | | | | **11.6 kB** atomic, 9.7 kB universal at 2 million/h | 792, 772 |
| 30 minutes at 2 million/h | flat | | | Passed‡. Memory 7.14 GiB at 9 minutes, 7.25 at 21, 7.26 at 30. p99 65–106 ms in each tenth's median second. Restarts 0.1–1.3 s, but **a follower's rose** from 0.4 to 0.7 s. Disk 13.8 kB a payment | 210, [used before](history.md) |

[On many machines](#on-many-machines-in-brief) dc2c3b8 passed at 30 million/h on 62 cores, 85 on 124 and 100 on 256, once each. **The final code missed at 85 on 124 cores,** as older code did on the same busy hosts. With power cuts
at 55 million/h it **missed** one mark: 98.7% within a second, of 99. Three sites 80 ms apart **miss** the mark of a second.

![CPU per payment falls as the rate rises](cpu.svg)

Batches grow with load, so a payment costs less the more there are. At 30 million, ledgers take 1.08 ms, notaries 0.55, wallets 0.61
and connectors 0.44. The charts are of earlier commits, and their points are runs of different lengths.

![Median latency through three full runs](latency.svg)

## What these figures do not show

- **30 million is close to the limit.** 42 million passes for 40 s, but in long runs the disk falls behind for a while after some 1.8 million payments. Nothing has run longer than 300 s at 30.
- **Overload is not all refused at once.** About three paid payments in ten took over a second.
- **A starved machine is late.** The final code passed [the independent check](independent-check.md) on 12 cores, but earlier code [missed its time limits](starvation.md#on-10-cores) on 10 slower ones.
  One cause, a wallet that gets no CPU, has no fix.
- **Memory was touched beforehand.** A fresh VM is slower until its memory has been used, so up to 100 GB was written before the runs.
- **Storage is not bounded.** Slots and verdicts are kept for good, and look-ups get dearer beyond some 100 million escrows on one ledger.

## Reproducing them

They need only Go. The first run needs about 40 GB of disk, and some ten minutes with its audit. [Workloads](../docs/workloads.md) lists the names.

    go build ./cmd/relay-lab
    ./relay-lab bench meridian --seed 792 --rate 30000000 --out run           # likewise the others
    lab/scripts/summary.py run

    ./relay-lab bench meridian --seed 790 --rate 80000000 --seconds 20 --out run    # overload: read the hits of the 1 s mark
    ./relay-lab bench lone --seed 785 --seconds 20 --out run
    ./relay-lab bench storm --seed 786 --seconds 25 --out run                 # after the run: lab/scripts/refunds.py run
    ./relay-lab bench crowd --seed 271 --out run                              # 500,000 in flight
    ./relay-lab bench soak --seed 210 --out run                               # 30 minutes, with restarts; 20 GB
    ./relay-lab bench world-dead --seed 1 --out run                           # or world-lying, -seven, -universal, -random, -books
    lab/scripts/profile.sh run/network 10 profiles                            # during a run
    lab/scripts/stages.py run                                                 # after one: where the time went

For the baseline, build `$(cat lab/scripts/BASELINE)` and run the two programs by turns. `lab/scripts/plot.py` draws the charts.

## On many machines, in brief

Each figure is from one run of Meridian on virtual machines, of 60 s unless said. [The runs](many-machines.md) say which code each used.

### Protocol 2

**Three sites, 80 ms apart, miss the mark of a second.** Each ledger had a replica at each site, on nine machines of 8 cores, and the driver was at one.

| Rate | Result | p50, p99 |
|---|---|---|
| 12 million/h, for 20 s | Every honest payment paid, and no breach | 778 ms, 1,085 ms |
| **20 million/h, on the final code** | 99.99% of honest payments paid, and no breach. It fell behind for 12 s, and then each second's p99 was 1,050 to 1,270 ms | **886 ms, 2,796 ms** |
| 20 million/h, on code that took some 80 ms longer to lock | Every honest payment paid, and no breach | 913 ms, 1,347 ms |
| 20 million/h, in two other runs | **Collapsed:** 67% and 55% paid. Not audited | |

At 20 million/h the tunnels were full. Wallets hold back when CPU is short or notaries are behind, but [do not feel a congested network](bugs/412-congestion-unnoticed.md), and late votes then cause still more traffic. So leave the network room to spare.

With no delays, on four machines, `meridian`, `universal`, `inflight` and `grief` each passed at 2 million/h for their full length.
Protocol 2 has not been run on many machines at the higher rates below, through their power cuts, or at four times the size.

### Version 1

**Every figure in this section is of version 1.** There one member of a committee, the collector, gathered the others' votes. Protocol 2 has none, and [costs more CPU](../docs/performance.md).

| Cores, with the driver's 8 | Passed, at dc2c3b8 | p99 | Nodes' CPU a payment | What limits it |
|---|---|---|---|---|
| 62 | 30 million/h | 450 ms | 2.5 ms | The CPU of the ledgers', connectors' and wallets' machines |
| 124 | 85 million/h | 476 ms | 1.8 ms | The same, and the committee |
| 256 | 100 million/h | 334 ms | 1.7 ms | The deciding thread of the committee's slowest member |

Nothing higher was tried on that code. **No later code has passed at 85 million/h on 124 cores,** though no audited run had a breach. 3a38217 paid 93%, while
for 24 s a host took about a third of the collector's machine. 619c45d and 9c90845 paid 82% and 79%, on machines that needed a quarter more CPU
for the same load. f018e4b, the last that was tried, paid 73%. [By turns](many-machines.md#old-and-new-by-turns), unaudited, it paid 56 to 78%, and 619c45d 60 to 71%, while hosts took a fifth or more of some machine.
So that rate needs quiet machines, and without them most payments take over a second.

**The two higher rates need every member at full speed.** While one is down or short of CPU, a committee decides
55 to 70 million/h and wallets refuse the rest, so do not plan on more from one. At 85 million/h it regained its pace some 15 s after the member did.

- **Three sites, 80 ms apart,** at 20 million/h on 17 smaller machines: all paid and no breach, but p50 was 994 ms and p99 1,340 ms, which **misses** the mark.
  Six hops need 720 ms of round trips alone. Putting leaders near their wallets did not help.
- **Power cuts and partitions,** 180 s at 55 million/h on 124 cores, ending with a power cut on every machine: passed at 3a38217, and **failed at 9c90845 and f018e4b.**
  None had a breach, and 86 to 91% were paid in all. From 35 s after the last restart, 99% must be paid within a second, and those two had 98.2% and 98.7%.
  In one the committee paused, for a reason that we have not found. In the other a hub's leader shared a full machine with busy wallets. [The journal](recovery.md) has every run.
- **Four times the ledgers, connectors and notaries,** on five committees: 4.11 ms of CPU a payment against 4.05, at the same load
  on each ledger. Memory does grow: about 110 kB for each pair of a wallet and a connector.
