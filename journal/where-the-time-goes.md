# Where the time goes at full size

**The problem.** `national` had passed only a tenth of its target, and no run said whether its machines were busy, waiting or held up by a few.

**The decision.** In the first run they were busy, and nearly half of their work was the kernel's, so we gave each less to do, by sending fewer packets first. In the second they carry the rate with a third of their time idle, and **the mark of 99% within a second is still missed.** What is left is waiting for the beat, the start, and machines whose hosts take their CPU.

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

## The questions

Each was written before its machines were borrowed.

1. With credits at the door and no beat, what does `national` pay when it is offered its target on 320 cores? Are the machines computing, sending, on their disks or waiting, and which phase is late? Its processes do not fit on one machine. This took 33 core-hours.
2. With the beat, lines of credit, few committees and gathered votes, does `national` pass at its target on the same 320 cores? `regional` at 30 million fills one machine of 32 cores and its one disk, so that cannot say. This took 37 core-hours.
