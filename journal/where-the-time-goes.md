# Where the time goes at full size

**The problem.** `national` had passed only a tenth of its target, and no run said whether its machines were busy, waiting or held up by a few.

**The decision.** In the first run they were busy, and nearly half of their work was the kernel's, so we gave each less to do, by sending fewer packets first. From the second on they carry the rate with a third of their time idle, and what is left is waiting for the beat, and machines whose hosts take their CPU.
On busy hosts, [runs of five minutes](#the-last-runs) paid 96.5 to 98.5% within a second. **On quiet hosts [the newest passed](#after-the-fixes-of-release-44).**

## The table

This is `national` (400 ledgers, 4,700 processes) offered 100 million an hour for 60 s, on 36 machines of eight cores, with four more as drivers. Settings were the defaults, and the run was audited.
Each column is one run. The machines were virtual, their traffic went through a tunnel on their own cores, and their speeds can differ by a factor of two.

| | The limit | With credits, and no beat (b57b1233, seed 5501) | With the beat, lines of credit and gathered votes (1b2f7522, seed 5502) |
|---|---|---|---|
| Paid, of 1,675,010; within a second | All but the 0.5% declined | 81.9%; 26.9% of the honest ones. No breach. | 99.0%; 88.9% of the honest ones. No breach. |
| Time of all 288 cores, for each million paid | 0.64 s | 37 s busy, of 45 s | 19 s busy, of 37 s |
| The nodes' CPU a payment; packets; wake-ups; syncs | 0.18 ms | 6.8 ms; 28.9; 11.7; 2.2 | 3.1 ms; 6.8; 6.9; 1.0 |
| A typical payment; the slowest 1% | 33 ms | 1,260 ms; over 6,511 ms | 690 ms; over 1,912 ms |
| **When a phase was over,** in ms from the order: half, 90%, 99%, the last | | |  |
| The sender's escrow is locked | 5 | 149, 905, 5,202, 9,009 | 81, 159, 611, 6,779 |
| Every hop is | 22 | 551, 1,417, 5,665, 9,930 | 348, 571, 1,154, 7,208 |
| The receiver has the offer | 24 | 649, 1,561, 5,765, 9,969 | 376, 613, 1,230, 7,280 |
| The first hop has its verdict | 30 | 1,073, 2,478, 6,223, 10,736 | 591, 876, 1,708, 7,414 |
| Every hop has | 30 | 1,140, 2,581, 6,334, 10,971 | 657, 952, 1,789, 7,468 |
| The sender holds the receipt | 33 | 1,260, 2,756, 6,511, 11,323 | 690, 1,036, 1,912, 7,537 |
| **The machines' time,** on average: computing, kernel, disk, stolen, idle | | 42%, 35%, 5%, 4%, 14% | 22%, 24%, 6%, 13%, 36% |
| Idle, on the median machine, the fourth busiest and the busiest | | 14%, 11%, 7% | 36%, 19%, 8% |
| Share of the time in which a thread waited for a core | | 64% | 31% |
| **Why the last were last** | | They waited for a credit: 6.5 of their 7.9 s came before the first lock. They had as many hops as the rest, 7% were retried, and no ledger held more than 5% of them. | The start, and slower machines. The p99 was 3.6 to 4.3 s for the first five seconds, and 0.9 to 1.9 s afterwards. Hosts took 29 to 53% of the four busiest machines. The slowest waited 1.2 s for their first lock, and twice or thrice the usual time in the later phases. |

**How the limit is counted.** The CPU is that of a skeleton of the protocol, with real sockets, signatures and syncs and with full batches, which took 0.184 ms a payment on one machine. A network this sparse cannot fill its batches within a second, so that bound is loose.
The latency is for 4.5 hops locked one after another, with the 2 ms round trip between these machines and 1 ms a sync. A hop takes two round trips and a sync, the offer one round trip, the verdict two with two syncs, and the receipt one and a half.

**How it is measured.** `relay-lab audit` dates the phases from the history, and the driver reads each machine's `/proc/stat` through its nodes, from the sixth second to the last order. [The report's page](../lab/bench/README.md) names the fields.

## What the first run showed

- **Credits alone took the paid rate from about 7,000 a second to 22,300.** The earlier figure is from [256 cores, on other machines](separate-machines.md#national).
- **The start is the worst part.** The rate fell to 13,800 a second by the tenth second, and rose to 26,000 by the thirtieth. Nodes opened 0.06 links for each payment even after the sixth second, and 357,000 in all.
- **Notaries send 38% of the packets,** and are the busiest processes, at 0.6 cores. Their logs applied 2,400 blocks a second, and a payment's consensus took three packets. Ledgers asked about 1.15 payments for each that was paid, and echoes between the two took 1.3 packets.
- **Proposals and `Room` took 4.2 packets,** and votes to ledgers 4.3.
- **A wallet took 1.75 ms a payment,** seven times what it takes in one dense Meridian, and allocated 235 KB. It built a new graph for every hundred payments.
- **No thread was the limit.** No process took two thirds of a core.
- The audit took 96 s on eight cores and 10.6 GB, and the four histories 6.7 GB. Five minutes at this rate would need 53 GB, unless `GOMEMLIMIT` is set. What the audit must hold is about 2.2 KB a payment, or 18 GB.

## What the second run showed, and what stands in the way

- **A typical payment waits, and is not computed.** Of its 690 ms, 269 go to forwarding and 216 to the verdict, which is about one beat for each hop and two for the answers. That is 21 times the limit, and leaves only 300 ms for any slow machine. With a third of the cores idle, a shorter beat for the verdict is the first thing to try.
- **Slow machines are not left behind as a whole.** By our estimate a payment touches some 20 machines, so most meet one of the four worst. We did not count how many leaders handed over. Wallets and connectors had no standbys here.
- **The start still costs five seconds,** and `busy` refused 0.5% of all orders. The nodes' memory had never been touched, which on these machines is dear.
- **A sparse network costs four times what a dense one does:** 3.1 ms against 0.72. The nodes took 85 cores, and the machines were busy on 131, so tunnels and the kernel take half as much again. A wallet still takes 0.88 ms against 0.16, and wallets send 0.33 packets of hearsay a payment. Neither is traced.
- The two runs had different machines, and the second lost three times as much to its hosts. Each change's own gain is on its page: [the beat](the-beat.md), [lines of credit](lines-of-credit.md), [load is not distance](load-is-not-distance.md) and [gathered votes](gathered-votes.md).

## The third and fourth runs

These are as the first two, but each machine's memory had been written to first, and the load began about 90 s after the nodes. The last column is `regional` at 40 million for 120 s, on 24 machines of four cores and one driver.

| | Extra entries, and leaders that leave crowded machines (b2d503a1, seed 5503) | With no cures for the first 12 s (48289193, seed 5504) | `regional` (17a2f1a2, seed 5505) |
|---|---|---|---|
| Honest payments paid; within a second | 95.9%; 80.5%. No breach. | 91.1%; 65.8%. Four `paid_unsigned`, which are bug 4323. | 81.9%; 23.3%. No breach. |
| The nodes' CPU a payment; packets; wake-ups; syncs | 3.6 ms; 9.4; 7.2; 0.87 | 3.9 ms; 10.6; 8.0; 0.83 | 4.1 ms; 12.9; 7.5; 0.86 |
| A typical payment; the slowest 1% | 625 ms; over 3,533 | 789 ms; over 4,881 | 1,261 ms; over 5,419 |
| A typical payment's lock, forwarding, offer, verdict, settling and receipt, in ms | 99, 196, 26, 221, 50, 33 | 107, 252, 37, 282, 61, 48 | 207, 298, 54, 546, 70, 86 |
| The same for the slowest 1% | 3,599, 491, 100, 892, 103, 116 | 4,943, 706, 63, 629, 230, 130 | 5,344, 395, 82, 796, 109, 124 |
| The machines' time: computing, kernel, disk, stolen, idle | 24%, 27%, 6%, 17%, 26% | 22%, 25%, 6%, 23%, 24% | 28%, 33%, 3%, 16%, 19% |
| Idle, on the median machine, the fourth busiest and the busiest | 28%, 14%, 8% | 25%, 9%, 7% | |
| The p99 of second 2; of second 15; from second 35 to 59 | 8.0 s; 1.8 s; 0.84 to 1.4 s | 8.7 s; 5.6 s; 1.1 to 2.2 s | 8.1 s, and over 2.3 s in each second that we sampled |
| Committees founded under load; leaders moved from crowded machines | 41; 193 | 21; 204 | |
| Notaries' packets a payment; of those, single votes to ledgers | 2.8; 0.62 | 2.9; 1.04 | 4.4; 1.56 |

**No two runs had the same hosts, so we cannot say how much of the loss is ours.** The third run's second half is the best that `national` has done, with a p50 of about 530 ms. What stands in the way, by these counts:

- **The start.** It is late for 20 to 30 s, where it was for five. We guessed that the founding of committees was the cause, and the fourth run refuted that. [A profile of its first seconds](the-start.md) has wallets doing twice their usual work. The slowest payments wait at the door, for their first lock.
- **Lateness still makes work at notaries.** They sent 1.45 packets a payment in the second run, and send 0.8 in `regional` on one prompt machine. In these runs they fall back on sending their own votes, and ledgers ask again. The longest phase of a typical payment is then its verdict. We would bound that first.
- **Slow hosts.** In each run four or more machines lost over a third of their CPU, and most of the busiest had a notary as their busiest node. Nothing moves a notary, and moving leaders has no proven gain.
- **One run on new hosts cannot judge a change.** The next comparison should play both versions by turns on the same machines.

The three took 36, 38 and 15 core-hours. We gave the machines back before we read the fourth run's breach, and so lost its histories. Read the verdict first.

## The last runs

These are as the third, with the load 105 to 120 s after the nodes. The first three had the same machines, and each of the others had new ones. Shares within a second are counted from the tenth second, as the mark is. None had a breach.

| Commit | Million an hour; seconds | Seed | Honest paid; within a second | Its worst 10 s | p50; p99, ms | Stolen; idle | Packets | A typical payment's phases, in ms | The slowest 1%'s |
|---|---|---|---|---|---|---|---|---|---|
| bd609dc1 | 100; 60 | 5601 | 100%; **99.3%** | 98.4% | 484; 953 | 17%; 36% | 7.7 | 75, 139, 16, 202, 32, 19 | 120, 203, 51, 577, 48, 75 |
| 1b2f7522 | 100; 60 | 5601 | 98.9%; 89.2% | 60.6% | 664; 2,517 | | | 98, 252, 24, 200, 66, 24 | 2,105, 568, 182, 363, 107, 144 |
| bd609dc1 | 100; 300 | 5603 | 99.87%; 98.5% | 90.5% | 437; 1,313 | 13%; 37% | 7.2 | 86, 130, 10, 163, 37, 11 | 692, 617, 152, 414, 132, 180 |
| 5c2276d9 | 100; 300 | 5605 | 99.99%; 97.7% | 84.9% | 514; 1,248 | 14%; 32% | 6.8 | 66, 156, 31, 189, 40, 33 | 383, 461, 97, 661, 79, 112 |
| a98c3563 | 75; 300 | 5607 | 99.99%; 98.5% | 89.3% | 464; 1,098 | 12%; 34% | 8.7 | 69, 159, 21, 156, 38, 21 | 243, 471, 146, 277, 77, 245 |
| a98c3563 | 50; 300 | 5608 | 100%; 96.5% | 82.7% | 578; 1,275 | 20%; 30% | 20.6 | 82, 194, 25, 197, 52, 28 | 172, 396, 64, 669, 83, 102 |

- **We had been wrong to think that the code had become worse.** The product at bd609dc1 is nearly that of the fourth run, which paid 66%. On the same machines it beat the second run's code by ten points. Hosts, or the 15 s more that the network had before its load, matter more than any one change.
- **The rate is not the limit.** The nodes took 80 to 88 cores at every rate, since the beat shortens until the idle time is spent. At 50 million they sent as many packets a second as at 100, or more, and notaries' consensus took 3.6 a payment. We had expected 75 and 50 to pass with ease.
- **So the beat is wrong for uneven machines.** The average machine stays a third idle, and the worst, with 7 to 15%, decides the slowest payments. We would next have the beat follow the busiest machine that a committee or a route depends on. That is reasoned, and not tried.
- **The door's changes cut refusals from 10,460 to 995,** and the start's p99 from 5.4 s to 2.0, on different hosts. [A quorum's pace](a-quorums-pace.md) shows no gain here: the slowest verdicts were no quicker, and a committee now keeps its slow members. Two runs that were to compare it by turns were lost, as the first driver took over 5 s to read the nodes.
- The moves from crowded machines and the settling rule were still not compared with their absence.
- The audit of 8.4 million payments took 13 to 20 minutes on eight cores, within a limit of 26 or 28 GiB.

**`outage`** on `meridian` at 55 million (a98c3563, seed 5609) had 22 machines of five cores and one driver, and its power cuts lost unsynced writes. It had no breach in 2.8 million payments, and paid 92.8% of the honest ones.
It missed both marks of time: 92.5% within a second before the first fault, and 98.2% from 160 s. The second cut took the first notary's machine, which may not have been the busiest. It ran beside the run at 50 million, on other machines of the same cluster.

**`lost-machines`** never became ready, in two tries: see [bug 2100](bugs/2100-national-with-standbys-never-starts.md). All these runs took 510 core-hours.

## After the fixes of release 4.4

These had the same sizes of machines, whose memory had been written to, and default settings. Each column is one audited run with no breach, on different hosts. The last is one machine of 32 cores with one disk.

| | The limit | `national`, 100 million for 60 s (1176ac9b, seed 8101) | The same for 300 s (3e679d8d, seed 8171) | `meridian`, 120 million for 60 s (3e679d8d, seed 8181) |
|---|---|---|---|---|
| Result; within a second | | Passed; 99.96% | **Passed;** all but 7 of 8,070,969 | Failed; 87.6% |
| The nodes' CPU a payment, in the steady part; packets; syncs | 0.18 ms | 2.61 ms; 6.0; 0.71 | 1.96 ms; 5.0; 0.62 | 0.67 ms; 1.2; 0.10 |
| A typical payment; the slowest 1% | 33 ms | 422 ms; over 702 | 367 ms; over 583 | 358 ms; over 2,056 |
| **When a phase was over,** in ms: half, 90%, 99%, the last | | | | |
| The sender's escrow is locked | 5 | 60, 103, 151, 1,220 | 66, 108, 131, 774 | 49, 104, 907, 8,054 |
| Every hop is | 22 | 184, 276, 365, 1,337 | 173, 253, 328, 865 | 195, 532, 1,528, 8,788 |
| The first hop has its verdict | 30 | 378, 515, 643, 1,628 | 336, 447, 539, 1,015 | 307, 771, 1,860, 9,083 |
| The sender holds the receipt | 33 | 422, 565, 702, 1,812 | 367, 484, 583, 1,045 | 358, 909, 2,056, 9,204 |
| **The machines' time:** computing, kernel, disk, stolen, idle | | 20%, 23%, 6%, 10%, 42% | 17%, 20%, 5%, 4%, 55% | 60%, 14%, 14%, 0%, 12% |
| The most that a host took; the least idle machine | | 52%; 11% | 35%; 31% | |
| **Why the last were last** | | They had 5.2 hops and not 4.4, and waited twice as long in each phase. No ledger held 3% of them. | They had 5.6 hops. Forwarding took 214 ms and not 105, and the verdict 231 and not 159. | They came in the disk's slow spells, and waited 2.2 s at the door. |

- **The pass is not shown to be ours.** Its hosts took 4%, where those of the runs that missed took 12 to 20%, and the older code had passed a minute with room that same day. The two were not played by turns. A run of the older code for 300 s paid every honest payment, but we cut off one of its drivers, so it has no audit.
- **A profile of that run showed what a minute never does.** Once a minute, [closings](closings-that-rest.md) took 30% of the notaries' CPU, on all of them at once.
- **`national` mostly waits,** at 11 times the limit, with over half of its cores idle. The wait is for beats, which buy the room that slow hosts need.
- **`meridian` is held by its disk's latency, and not by its bandwidth.** Between spells it has a p99 under 600 ms, at 385 MB a second. About every 30 s the mean write takes 3 to 4 ms and not 0.3, for some 10 s, and [a payment has ten syncs in a row](slow-syncs.md). The same spell failed f2ee2c13 at 58 million in one run of three.
- **With standbys `national` now starts,** and [the loss of two machines](bugs/8080-two-lost-machines-make-a-large-network-late.md) is the next limit. One run of it was lost by starting its drivers too late. All these runs took 340 core-hours.

These are the other runs on 32 quiet cores, each audited.

| Workload | Before (1176ac9b) | After |
|---|---|---|
| `meridian`, 120 million, 60 s: within a second | 92.1, 90.9 and 87.5% | 93.3% at 2a87b7d4, and the run above. At 110 million, 94.4%. |
| `regional`, 30 million, 60 s, by turns, seed 8131 | Passed | At 2a87b7d4 it collapsed: 21% paid, and 101,217 escrows held too long. Its history was not kept. |
| … seed 8161 | Late for its first 8 s | Passed at d6884830, with a p99 of 601 ms. Both passed 20 s on seed 8162. |
| `corridor` on two cores, 27.5 million, 20 s, by turns: the nodes' CPU | Passed; 223 µs | Passed at 2a87b7d4; 205 µs. 3e679d8d passed 28.6 million, and failed 30. |
| `universal`, 108 million, 20 s, by turns: the nodes' CPU | Passed; 786 µs | Passed at 2a87b7d4; 790 µs. That is before a receiver waited for its origin. |
| `brink` on `small` at the longest beat, by turns | Passed | Passed at d6884830 |

**We have not excluded that the new code tips over more easily.** On seven noisy cores, 7f7b94dd collapsed in four runs of four, and 1176ac9b in one of two. When both were starved on purpose, the older paid less. Bugs 7960 and 4040 have what was found.

## The questions

Each was written before its machines were borrowed.

1. With credits at the door and no beat, what does `national` pay when it is offered its target on 320 cores? Are the machines computing, sending, on their disks or waiting, and which phase is late? Its processes do not fit on one machine. This took 33 core-hours.
2. With the beat, lines of credit, few committees and gathered votes, does `national` pass at its target on the same 320 cores? `regional` at 30 million fills one machine of 32 cores and its one disk, so that cannot say. This took 37 core-hours.
3. With extra entries for bursts, a start that is prepared, and leaders that leave a crowded machine, does `national` pay 99% within a second on the same 320 cores? One machine has no hosts that steal from a few nodes only, and no tunnel.
4. The third run was nearly prompt from its thirtieth second, and its start founded 41 committees and moved 107 leaders. With no such cure while a network settles, is the start short? No run on one machine has shown those foundings.
5. Does `regional` pass 40 million on 24 machines of four cores? On one machine it passes 30 million with its data in memory, and fails when the one disk that its 480 replicas share stalls. Only separate disks can say.
6. Were the third and fourth runs worse through our changes, or through their hosts? Do the moves from crowded machines gain anything, and what rate does pass? Only turns on the same machines can say. The same runs measure the drivers' clocks, for bug 4323.
7. Does `national` with standbys become ready, and pass `lost-machines` at 50 million? Its 8,100 processes do not fit on one machine.
8. With a committee that keeps its quorum's pace, and a door that outlasts a stall, does `national` pass for 300 s? Does it become ready with standbys, now that pairs do not trade places?
9. What rate does `national` pass for 300 s, since 100 million missed narrowly twice? We try 75 million.
10. Does it pass at 50 million, since 75 missed as narrowly as 100? And does `outage` pass on `meridian` at 55 million, with real power cuts that lose unsynced writes?
11. After the fixes of release 4.4, where does `national`'s time go at its target? Those fixes changed when leaders are replaced and when acceptances are confirmed, and its processes do not fit on one machine.
12. With dials rationed under loss, does `national` with standbys become ready, and pass `lost-machines` at 50 million?
13. With leaders that are patient on full machines, does `national` with standbys carry 50 million? And does `national` pass for 300 s with closings that rest, and committees that leave robbed machines?
