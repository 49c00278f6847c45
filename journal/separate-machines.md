# The new design on separate machines

**The problem.** The redesigned data path had run only on one machine, where nothing loses power and 32 cores bound the rate.

**The decision.** Work that only lateness causes is now rationed: ledgers' early questions, wallets' repeats, and proposals to a peer that has just refused.
**That was not enough.** The power-cut test did not pass three times, `national` passes at a tenth of its target, and `lost-machines` never began. No audited run lost money or gave a wrong answer.

**The table.** This is [the power-cut test](many-machines.md#power-cuts-and-partitions), at 55 million an hour on 124 cores, with seed 2101.

| # | Code | Verdict | Within 1 s, 5 to 17 s (99%) | Paid, to 110 s (80%) | Within 1 s, from 160 s (99%) | Held too long; timely and unpaid | CPU a payment | Stolen in the first 19 s: mean, worst |
|---|---|---|---|---|---|---|---|---|
| 1 | 9f295ec1 | **Failed** | 49% | 85% | 7% | 3,756; 71 | 3.2 ms | 12%, 64% |
| 2 | Early forms of A, B and C, with counters | Passed only as audited with `--cut`, so it does not count | 100% | 94% | 99.998% | 0; not known | 1.9 ms | 10%, 37% |
| 3 | fc7a29c5, with A, B and C | **Failed** | 99.9% | 94% | 98.7% | 0; 0 | 2.0 ms | 9%, 38% |
| 4 | 23135f57, with D too | **Failed** | 22% | 42% | 2% | 90,859; 57 | 4.3 ms | 14%, 55% |

`bench --cut` records the faults, and the audit then excuses a receiver whose own wallet was out. An independent reader found that looser than the original test, so it is not used for the verdict.
Run 2's history was gone by then. Run 3 was audited both ways, with the same result, and runs 1 and 4 without it. Run 4 was built just before its commit was rebased.

## The questions

Each was written before its machines were borrowed.

1. Does the power-cut test pass three times, at 55 million an hour on 124 cores? One machine can neither carry that rate with room to recover, nor lose power in part.
2. Does `national` pass for five minutes at 100 million an hour on 256 cores? What does it carry on fewer, what limits it, and what does a payment cost? Its 4,700 processes do not fit on one machine.
3. Does `lost-machines` pass there?

## The setting

Nodes had virtual machines of four cores (AMD EPYC), and drivers had eight. Traffic went through a tunnel, which took a third to a half of a core on each. "Stolen" is what the hosts took back. All of this page took 297 core-hours, of which some 60 were idle by our own delays.

The test differed from the earlier ones in these ways:

- `place` dealt the nodes out, so notaries shared their machines, and the cut at 45 s took other nodes too.
- That cut fell on the committee's first member, chosen beforehand. The members' loads were within a third of each other until a collapse, and it was not the busiest.
- We made keys until the third that is cut off held two members. The faults at 20 and 70 s fell on the machines of the first hub's first two replicas.
- We wrote to most of each machine's memory first. In each of runs 2 to 4 we replaced one machine, which lost over 25% in a trial of 6 s. That predicts little: one that lost nothing lost half three minutes later.

In runs 1, 3 and 4 each fault was ordered at its time, and cutting all the power took 1.1 to 2.3 s. We did not check run 2's times.

## Why run 1 failed

**A. A demotion kept out the replica that could have ended a stall.** One follower, on the worst machine, was 14 s behind when the other was cut off. The leader proposed to demote that one, and could not commit it.
It then sent it no entries for 17 s after the cut had healed. A leader now demotes nobody while its commits are stalled. The examples of escrows held too long were all from that ledger.

**B. Repairs buried the notaries.** We counted every message in a trial of 100 s, with the notary's cut, the partition and the last power cut brought closer together.

| Each second, in all | Before the faults | 25 s after the power came back |
|---|---|---|
| Payments settled | 15,300 | 3,300 |
| Payments that members were asked about | Under 100 | 356,000 |
| Whole certificates sent | Almost none | 86 MB |
| Batches of repeated or late answers that members took | 0 | 24,000 |
| Threads' worth of the members' rounds | 2.1 | 8.1 |

A link loses nothing until it ends, so nearly all of that was copies. A ledger now asks early about only 50 payments a second, beyond those whose answers help. A wallet repeats 16 a second, unless a link has changed, 4 s have passed, or the deadline presses while the notaries keep up.

**C. Every payment tried every connector of a slow hub.** A second such trial, with A and B, was worse: it paid 45%, against 65%. One hub's leader had lost 60% of its machine.
Wallets made 220,000 proposals a second, of which 68,000 were refused as `ledger_slow`, and took 19 cores in place of 5. Such a refusal now spares that peer the same question for 250 ms. In run 2's recovery there were at most 2,400 a second.

Every run had other machines, so no gain is shown by itself. Nothing was done for run 1's timely acceptances. Its five examples were to wallets that were cut off at 70 s.

## Why runs 3 and 4 failed

**D. The ration starved the questions that mattered.** After run 3's last cut, two or three members were far behind, and until 156 s each second's p99 was the deadline itself.
By our reading, a member that files a verdict before it reads the `Submit` tells no ledger, and the question that would fetch it waited behind those that nobody could answer. Decided payments now have a ration of their own, and a question that helps earns two.
**That cause is inferred, and the fix is unproven.** Its test, `TestAQuestionAboutADecidedPaymentDoesNotWaitBehindTheUndecided`, also passes without it, and needs many decided payments in place of one.

**Run 4 fell behind in its first second, before any fault.** A member had lost 54% of its machine, and two hubs' leaders a third each. Wallets went on to use nine committees, and the network never recovered.
To see whether D was to blame, we ran 20 s without faults on the same machines, twenty minutes later. The code before D paid 97,000 of some 306,000, and the code with it 150,000.
Both collapsed, and the driver's own links were late in both, so this neither blames D nor clears it. [The bug](bugs/2101-uneven-machines-collapse.md) is open.

## `national`

| Million an hour; seed | Machines + drivers | Code | Result | Nodes' cores; all busy cores | Committees used | Stolen: mean, worst |
|---|---|---|---|---|---|---|
| 100; 2111 | 54 + 5 | With A to C | About 7,000 paid a second, of 27,800. Stopped at 25 s | 95; 178 | 29 | 11%, 30% |
| 50; 2112 | 60 + 2 | With 686cdbd2's change | About 8,000, of 13,900. Stopped at 40 s | 101; 183 | 49 | 12%, 66% |
| 25; 2113 | The same | The same | About 6,900 a second, but 2% failed beyond those declined. Stopped at 40 s | 99; 178 | Over 60 | 11%, 62% |
| 10; 2114 | 60 + 1 | fc7a29c5 | **Passed** 300 s, audited: p50 149 ms, p99 542 ms, 25 ms a payment | 69; 140 | 41 founded under load | 7%, 17% |

The first three had counters built in, and were not audited. No machine was replaced. Nothing between 10 and 25 was tried, **and no smaller cluster.**

**The limit is the number of messages.** Halving the rate from 50 to 25 saved no CPU. A wallet has a few payments a second, so it has little to batch, and about half of each machine's busy time was the kernel's.
The idle network took 12 cores in its nodes, and 32 in all. Late votes also make wallets found more committees, each with its own log: at 25 million, members applied over 2,000 blocks a second.

At 100 million, wallets spent 26% of their time making their graphs again. A large network's graph now waits longer (686cdbd2). In the next run all searching took 12%, against 36%.

**`lost-machines`** at 10 million (seed 2115, fc7a29c5, 248 cores) [never became ready](bugs/2100-national-with-standbys-never-starts.md), and was not repeated.

## A thousand ledgers, on paper

That is 25 Meridians at 40 million an hour each, which is dense enough to batch as `meridian` does, and unlike `national`.

| What | Would need | Because |
|---|---|---|
| CPU | Some 2,400 cores, of which 950 are busy | At 55 million a payment took 3.4 ms with the kernel, tunnels and driver. Machines that were 43% busy only just recovered from a power cut, so this is the least. |
| Committees | 25 to 50, with no member in common | One carried 55 million with a third of each member's deciding thread, and filled it after a fault. |
| A hub's leader | A core to itself | Its one thread was over half busy at 55 million. |
| Disks | 17 TB an hour | A payment grew them by 17 KB at 9f330a19. |
| The directory and links | [As worked out before](sleeping-peers.md#a-thousand-ledgers-on-paper) | 17,000 firms are twice what spreads by itself. |

## Wrong guesses, and what to try next

We expected to mend the commands for many machines, and they worked as they were. We expected `national` to cost twice what `meridian` does for a payment, and it costs six to twelve times as much.

1. Have a leader whose machine is starved hand over to a follower whose machine is not.
2. Found no committee for lateness that load causes, and have wallets return to one.
3. Have one member answer a question at a deadline, and not all seven. A drowned hub's leader took 10,000 such messages a second.
4. Let a leader measure only the notaries that it needs. In `national` under load they sent up to 21,000 echoes a second.

## Rehearsing the faults on one machine

Twelve network namespaces stood in for machines, each with its own `relay up --only`. A cut moved a machine to another bridge, and a power cut killed its processes while it was on none. The network was `small`, and no run used `--cut`.

| Trial | Cores; million an hour | Result |
|---|---|---|
| All of `outage` | 3, shared; 1 | **Failed** with 16 `timely_unpaid`. Wallets took 4.5 s to answer after the cut of a third had healed. |
| That cut, and the power cut everywhere | 10; 6 | Passed. Payments were prompt 2 s after the heal, and 5 s after the power was back. |
| `lost-machines`, shortened | 3, shared; 0.7 | **Failed** with one `timely_unpaid`, to a wallet whose two nodes were on the two lost machines. `place` now puts a firm's nodes in different thirds. |

`outage` leaves little room: its cuts last 8 s and its deadlines are 10, so an offer that is shown just before a cut must be accepted within 1.5 s of its end.
