# What protocol 2 costs `meridian`

**Problem.** [The design](protocol-2.md#what-a-payment-will-cost) predicted that a payment would cost less. It costs about a quarter more, and the top rate fell.

**Decision.** We kept three small savings, and **they do not close the gap.** On 32 cores version 1 passes 32 million an hour. Protocol 2 failed at 28, narrowly at best. [Later savings](#huge-pages-and-fewer-entries) brought it to [27 against 33, by turns](protocol-2-runs.md#by-turns), which misses nine tenths. We ran nothing for the full 300 s.

All runs here are of 12 s. Each seed had a fresh machine of 32 cores, and its runs took turns in the order given. A star marks a machine's first run, which is always slower, and a dagger one that waited over 40 s for its host's CPUs.

| Seed | Code | Million/h | Result | p50, p99 ms | CPU ms: all; ledgers | MB | Disk, kB |
|---|---|---|---|---|---|---|---|
| 1415 | protocol 2* | 32 | failed, 68% paid, on two committees | 1,321, 5,155 | 5.30; 2.26 | 12,312 | 31.8 |
| | version 1 | 32 | **passed** | 269, 442 | 2.70; 1.01 | 8,447 | 18.7 |
| | protocol 2 | 28 | **failed**, 98.8% paid | 685, 3,262 | 3.45; 1.53 | 12,592 | 27.2 |
| 1414 | protocol 2, the machine's fourth run | 28 | **failed**, but none was refused | 504, 1,052 | 3.28; 1.44 | 12,261 | 27.0 |
| 1413 | version 1 | 29 | **passed** | 245, 381 | 2.92; 1.09 | 8,309 | 18.8 |
| | protocol 2 | 29 | **failed**, 96% paid | 771, 3,506 | 3.47; 1.52 | 12,614 | 26.9 |

A full machine spends all its CPU whatever it does, so a failed run's cost is mostly a measure of how few it paid. Differences of 5% between single runs are noise.

## Where it goes

Most of the difference, some 0.45 ms, is at the ledgers. The busiest leader takes 0.36 to 0.40 of a core, against 0.22 to 0.25. In a profile on a busy machine, counting votes and checking
their signatures and the acceptances took a seventh of the ledgers' time. The rest is spread over encoding, copying and storing more bytes.

These counts are from 14 s at 20 million an hour, in a run that passed.

| For each payment | Predicted | Counted |
|---|---|---|
| Proposals, invitations and their answers | 0 | 5.3 |
| `Room` | not counted | 0.9, and up to 1.8 in overload, nearly each in a write of its own |
| `Submit` | 2.1, with `Progress` | 1.7 |
| `Votes` and `Leaves` to ledgers and members | 2.8 | 3.5, of 5.2 kB |
| Bytes of Raft messages; of `Changes` | | 13.8 kB; 13.8 kB |

- **Nine payments in ten are still proposed.** One doubtful connector is enough, and it brings an invitation too. In overload, for nearly a quarter of the hops the connector had told the wallet that its share was zero,
  a third had lately refused that wallet, and 3% of answers were refusals. The cheapest connectors really are full. So the predicted saving never came, and `Room` is paid for on top.
- **A seal is shared by few.** A batch of a dozen payments touches most ledgers, so by arithmetic each seal, of over a kilobyte, settles about two escrows at each.
- **It is not the ordinary path, or parallel locking.** Under 1% of seals were ordinary, except in first runs and the worst overloads, and at most 3% of a sampled ledger's escrows had consents.

## What we kept

| Change | In the profile, before | Seen |
|---|---|---|
| A leader counts votes only when it can make an entry, and checks the round's acceptances in one batch | 4% of ledgers' time went on checking them singly | Too small to tell from noise |
| A wallet encodes a receipt's committee once, and its certificate without reflection | 7% of wallets' time | The same |
| Ledgers compress history at level 0 | | Their disks take 21 kB a payment, down from 25 to 26 |

## What we did not keep

These were switches in a trial build, which was not committed.

| Seed, million/h | Variant | Paid | p50, p99 ms | CPU ms | Why not |
|---|---|---|---|---|---|
| 1411, 33 | version 1* | 91% | 715, 4,466 | 3.06 | |
| | none, before the changes above | 85% | 1,009, 4,895 | 3.79 | |
| | Wallets' batches up to 120 ms apart, and rounds 40 | 84% | 1,011, 4,956 | 3.82 | No gain, and hardly fewer batches |
| | Batches 30 ms apart, not 60 | 94% | 760, 4,307 | 3.19 | Tried again below |
| 1412, 33 | version 1*† | 99% | 527, 3,370 | 2.59 | |
| | none† | 79% | 966, 5,027 | 3.86 | |
| | No seal logged where no sender needs a receipt† | 85% | 1,015, 5,067 | 3.60 | It saves 5.5 kB, but the audit could no longer check each escrow's certificate |
| | Raft entries and all levels compressed† | 82% | 1,004, 4,876 | 3.82 | It saves 9 kB, but ledgers took 600 MB more |
| | Shells sleep up to 10 ms, lazy messages wait 50 | 91% | 855, 4,845 | 3.35 | The host was quieter for this run and the next |
| | Batches 30 ms apart | 89% | 939, 4,677 | 3.46 | |
| 1413, 29 | Shells sleep up to 10 ms, lazy messages wait 50 | 97% | 753, 3,851 | 3.34 | No better than the 96% above |
| | Batches up to 100 ms apart, and rounds 45 | 96% | 850, 4,569 | 3.47 | A quarter fewer seals, and no gain |
| 1414, 28 | Propose only if the payment and a quarter of the last second's do not fit*† | 91% | 945, 4,793 | 3.91 | Five payments in six were still proposed |
| | Also trust a quarter of the free money, with the next row's changes† | 85% | 1,059, 5,121 | 4.25 | Late refusals: 4 withdrawals in 100 payments |
| | The first of those, no invitation unless the receiver is in doubt, 9 ms of sleep, 50 for lazy messages, and rarer good news | **passed** | 430, 798 | 3.17 | Five changes at once |
| 1415, 28 | 9 ms of sleep | 97% | 718, 4,127 | 3.40 | No gain |
| | That, and no invitation unless the receiver is in doubt | none refused | 574, 1,144 | 3.26 | See below |

**Leaving out the invitation is the best lead.** In both runs without counters it took wallets from about 0.68 ms to under 0.60. But a wallet learns of standing consent from the answer, and times a connector's answer
against the receiver's. Both need another source first.

## Wrong guesses

- **That the seals were most of it.** Fewer batches and rounds, and leaving out the seals that no receipt needs, each left the ledgers' share of the CPU at 43 to 44%. In version 1 it is 37%.
- **That wallets were too timid about proposals.** Bolder ones met late refusals, and paid fewer.

## Inviting seldom

The invitation now goes with one proposal in eight, chosen by the attempt's secret nonce, which is enough to time connectors and to learn of standing consent. It also goes when a connector seems late,
when one is full, and in a siege. An idle wallet hears of a connector's growing room every 20 s, and not every 5. Routes are found by A*, which takes 4.8 µs where the old search took 16.5,
with the same costs on 2,000 random orders. None of these was timed alone on a network.

## Huge pages and fewer entries

The profiles are flat, and what leads them after system calls is copying, clearing and looking up: misses of memory. So we tried what acts on everything. We kept huge pages for the heaps of ledgers, notaries and wallets,
and a ledger's entry every seventh round under strain, not every fourth. Two small changes went in untimed: coders are reused, and a connector is shown no acceptance of an atomic escrow.
**Only one run passed, at 31 million an hour, while its host was quiet.** Wallets, notaries and connectors now cost about what they did. The ledgers still cost 0.3 ms more.

These are single runs of 12 s, marked as above. Rows from seed 1512 on have the huge pages, the two small changes and the rarer invitation. A run fails if p99 is over a second.

| Seed, million/h | Variant | Paid | p50, p99 ms | CPU ms: all; ledgers | MB |
|---|---|---|---|---|---|
| 1511, 30 | Huge pages for all nodes* | 71% | 1,089, 5,079 | 5.13; 2.12 | 12,858 |
| | none | 98% | 631, 3,461 | 3.25; 1.44 | 12,777 |
| | Huge pages for all nodes | all | 538, 1,347 | 3.13; 1.39 | 13,272 |
| | version 1 | **passed** | 217, 353 | 2.85; 1.08 | 8,225 |
| | Huge pages, but not for connectors (**kept**) | all | 490, 1,140 | 3.10; 1.38 | 12,754 |
| | For all nodes, and wallets' batches 30 ms apart | all | 477, 1,008 | 3.11; 1.39 | 13,198 |
| 1512, 31 | none* | 78% | 1,159, 5,012 | 4.32; 1.95 | 12,763 |
| | none | 99% | 689, 3,531 | 3.10; 1.39 | 13,012 |
| | Batches 30 ms apart | 99.9% | 578, 2,132 | 3.05; 1.37 | 12,939 |
| | History not compressed | 98% | 748, 3,287 | 3.20; 1.43 | 13,121 |
| | An entry every second round† | 91% | 876, 4,361 | 3.36; 1.51 | 12,835 |
| | `GOGC=200` | 99% | 602, 1,648 | 2.98; 1.31 | 15,924 |
| | An entry every seventh round (**kept**) | **passed** | 486, 978 | 2.89; 1.26 | 12,640 |
| | none | all | 492, 1,442 | 3.03; 1.37 | 12,733 |
| 1513, 32 | version 1*† | 84% | 845, 4,928 | 3.37; 1.33 | 9,084 |
| | Every seventh, and batches 30 ms apart | 95% | 771, 4,575 | 3.32; 1.50 | 13,080 |
| | Every tenth, and batches 30 ms apart | 99.9% | 648, 1,394 | 2.85; 1.23 | 12,877 |
| | version 1 | **passed** | 275, 439 | 2.67; 0.99 | 8,497 |
| | Every seventh | 99.5% | 645, 2,464 | 2.97; 1.31 | 12,832 |
| | Every seventh, and batches 30 ms apart | 97% | 764, 3,763 | 3.07; 1.34 | 13,045 |
| 1514, 30 | Every fourth, and 18 ms more only on a full machine* | 74% | 1,099, 5,132 | 4.57; 2.01 | 12,647 |
| 34 | version 1 | **passed** | 328, 655 | 2.54; 0.93 | 8,604 |
| 30 | 18 ms more only on a full machine | 99.9% | 547, 3,310 | 3.09; 1.39 | 12,587 |
| 29 | The same | all | 480, 1,010 | 3.13; 1.42 | 12,450 |
| 30 | The same | 99.9% | 547, 1,469 | 3.10; 1.38 | 12,754 |

- **The 18 ms were meant to spare `world`,** and saved nothing, probably because the wait for a CPU seldom reaches the threshold. "ledger: make an entry every seventh round when CPU is scarce" removed them.
  `world` for 15 s, its slow start included, gave 544 and 1,219 ms with every seventh round and batches 30 ms apart, and 529 and 1,216 with neither, on a quieter host. In their last five seconds the medians were about 524 and 520.
- **Batches 30 ms apart** helped twice and hurt once, so we left them. `GOGC=200` saves perhaps 0.1 ms, for 3 GB.
- **Huge pages for the program's code were a wrong guess.** The kernel had already given them, unasked, for 30 MB.
- **Memory is still half as much again.** Notaries on a crowded machine run with `GOGC=200`, which explains some of theirs. A heap profile, of an overloaded run on 8 cores, showed about half a megabyte of directory in each node, and nothing else new that stood out.
- **Another wrong guess:** that connectors were sent certificates. They never were, and a ledger already stores each seal once.

What is left is the number of seals: some 10,000 in a run, against under 400 in version 1. Each is checked, replicated and stored at every ledger that its batch touches.
