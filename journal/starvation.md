# On a starved machine

**Problem.** Two runs of [the peak check](independent-check.md#at-peak-load), L and M, held escrows too long on a swamped machine.
We found and fixed the causes below. The last were [in the committee](#round-the-core) and [in a hub after a failover](#a-hubs-rounds-logged).

    generate.py meridian W --seed 21 --rate 3000000 --seconds 120
    sudo taskset -c 0-11 lab/check/peak.py W/network.json W/payments.csv --seed 21

That is L's and M's workload, seed and limits. The time from one hop to the next says how starved a run was: its median and 90th
percentile were 0.04 and 0.11 s in M, 0.2 and 0.3 s in L, and are about 0.1 and 0.4 s on 12 cores, so those are harsher than M.

## What their records showed

- **M.** One height took five rounds after the pause, and the members that had not been paused logged timeouts of 1.8 to 2.7 s. The collector died
  half a second later, and settling nearly stopped for two seconds. That fits its turn to propose, though rounds were not logged.
- **L was not the disk,** as we had thought. Ledgers with the same kind of image took 0.17 s a hop, like the others. But the committees made
  about 50 and 12 blocks in the whole run, up to 16 s apart, and a member cannot rejoin without blocks.

We then logged each step of the log, and each long round of a core, in throwaway builds. Each fix has a test that we saw fail without it.

| Cause | Seen | Now |
|---|---|---|
| While a height stalled, members repeated its block to all, every 300 ms. The copies buried the votes. | One height took 24 s, and the timeouts went to 8 s. | Whoever lacks it asks one member (5cee63f). 65 s became 0.3 in `TestAPauseLeavesLittleToBeRead`. |
| A full block got the same 250 ms as an empty one. | Under load about half the rounds failed. | Waits stretch with the backlog (5cee63f, 7519ca2). |
| A dead proposer got the stretched timeout. | M, probably. | Only one that is voting does (5cee63f). |
| Spare observations all went into the log, and entries that had waited 3 s were sent again. | 5 or 6 observations a payment, where 3 decide it. | About 3.5 (e5751ad). On a core each, the log carried 6,000 payments a second, not 3,000. |
| Forty ledgers, each within its limit, repeated their questions, and were read as urgently as votes. | Rounds of a second with 9,000 questions; no verdict for 16 s after the pause. | Repeats back off (49b2c67), and members are read first (02fa126). |
| A snapshot's piece was dropped after 500 ms, and a page's orders after 2 s. | By reading. | Both wait (6bd34f4, 6398e57). |
| A hub's leader was deposed for one long round. | Ten terms in 20 s, with no fault. | Strain adds patience (524086c). |
| A hub's leader gets 4% of a core, its equal share. Its rounds took over a second, and a commit needs several. | Hubs settled nothing for 6 to 10 s. | A round stops reading a queue after 150 ms (6e386f7). |

**And one wrong verdict.** Three runs executed a payment whose receiver accepted after the deadline, by 0.1 and 0.2 s in the two that we read.
The shell stamped every input with the start of its round, and a round that is starved or paused takes in what arrives much later. Each input is now stamped
when it is taken (f4b94bf). No run has shown it since.

## Old against new

Other work shared the machine's memory and disk, and runs of one build differ widely.

**Seven notaries alone** on three cores beside busy loops, at 625 payments a second. Three are paused for 9 s, and the collector is killed 2 s after
that. This is the longest wait for a verdict, in seconds from their return. The driver was a throwaway; the third figure in a cell is from a run made to read its steps.

| | Old (1e28251) | New (6a59157) |
|---|---|---|
| 6 loops | 17.1, 8.7 | 5.4, 3.4, 5.8 |
| 12 loops | 11.5, 9.7 | 8.5, 6.6 |
| 6 loops, and syncs of 150 ms on average | 19.2, 10.2 | 8.5, 10.4, 9.3 |

In the two that we read one round failed, apart from the dead collector's. The rest is work: a quarter of a core clears some 2,000 payments a second.
With a core each and 5,500 a second, which nearly fills it, a member that had been away for 14 s was level in 12.

**The peak check** on 12 cores. All failed. Late accepts are those that executed, and timely ones those that did not.

| Code | Disk, and more | Held too long | Pending too long | Late, timely accepts | Connectors' losses | Paid, M/h | Checker stalled |
|---|---|---|---|---|---|---|---|
| b70ca4d, old | memory; nodes on 9 cores with 18 loops | 3,684, to 15 s | 67 | 0, 1 | 7 | 0.58 | 40 s |
| e5751ad, half new | memory; 18 loops; checker first | 12,069, to 28 s | 75 | 1, 5 | 1 | 0.69 | 29 s |
| 1e28251, old | memory; checker first | 1,244, to 34 s | 3 | 1, 0 | 1 | 1.29 | 18 s |
| 6a59157, new | memory; checker first | 8, to 6 s | 17 | 0, 1 | 0 | 1.18 | 29 s |
| 6a59157, new | memory; steps logged | 190, to 5.3 s | 20 | 0, 0 | 0 | 1.43 | 17 s |
| 1e28251, old | real | 1,443, to 16 s | 10 | 1, 0 | 1 | 1.23 | 11 s |
| e822cf5, new | real | 367, to 10 s | 58 | 0, 3 | 2 | 1.16 | 16 s |
| 6e386f7 | real | 0 | 2 | 0, 0 | 0 | 1.74 | 10 s |
| eeef940, final | real | 328, to 6.9 s | 0 | 0, 0 | 0 | 1.73 | 10 s |

A stall of the checker excuses lateness, so these counts are too low. One more run was stopped early, to change its set-up. Putting the checker first
(`check/starve.sh`, db298d4) did not end its stalls, and was removed.

## Two members lost at once

The check failed again on 12 cores with eeef940: 328 escrows of one committee settled up to 6.9 s after their deadline. [The next section](#round-the-core) has what we did.
Its collector and one more member were killed at 85.0 s, and came back empty at 88.2. A survivor's disk still held the blocks, with their
rounds and signers. The latest lapse in a block shows roughly when it was proposed.

| Height | Rounds | Size | Proposed | Settled |
|---|---|---|---|---|
| 308 | one | 103 kB | 84.1 | 85.1 |
| 309 | a dead member's, then one | 316 kB | 86.6 | 89.1 |
| 310 | one | 129 kB | 88.3 | 90.4 |
| 311 | the dead collector's, then one | 507 kB | 91.9 | 94.5 |
| 312 | one | 119 kB | 93.1 | 95.3 |

No living member's round failed. But each step needed all five survivors, and three of those also sat on a second committee, which had lost its
collector too. They made a third as many entries as the other two in block 311. A good round went from 0.5 s to 1.2 to 1.7, and a dead member's took about 2.
The worst escrow just missed block 310, and so waited for that, a dead turn, block 311, and 1.3 s of counting and delivery. The record does not
show where those three spent their time. Votes pass through the core, so they may have waited while it counted the last block.

On the simulated clock, with 500 ms for each message and the same two turns dead, an entry waits up to 4.3 s, against 3.0 with all alive. It is 4.3 too
if the two come back and stay behind, so they are not taken for alive. Hurrying a proposer as soon as its link ends, and not stretching the wait
after precommits, made it 4.0. That is 0.3 s of the 1.9 needed, and we left it out. Seven notaries beside busy loops, on a machine busy with other work,
told us nothing: the longest wait ranged from 2 to 14 s with the fault, and from 2 to 9 without it.

## Round the core

We logged each step of the engine, each part of a block, each long round and the kernel's own counts, in a throwaway build.

- **A notary ran for 0.24 s in each second, and its threads waited 1.85 s for a CPU.** Counting a block of 500 entries took up to half a second of the clock.
- **The next block is proposed just then,** and its parts waited behind that count. In one height they left at 14.05 s, and reached three members' logs at 14.46, 14.70 and 15.09.
  They had 350 to 510 ms, since the last block had just emptied the backlog that stretches the timeout. So the round failed, the next block was larger, and the same happened again.
- Those blocks held 300 to 512 entries, most of them tiny, each with a signature to check.

So the log's packets now go round the core (8893dc7), entries are further apart while they are waiting for a block (8341f7f), and a notary with long rounds
borrows two more threads (bfd4aa6). We compared these, and other ways to share the CPU, on seed 21: three networks at once, on **10 cores** each, with their disks in memory.
That is harsher than the check. Each row is one run, and a blank row starts the next three. The counts are escrows settled so long after they were due, with the checker's stalls of under 3 s not excused.

| Code | Niceness of replicas, connectors, wallets; and more | Over 2 s | Over 3 s | Paid, M/h | The check |
|---|---|---|---|---|---|
| Old | 5, 5, 5 | 3,992 | 946 | 1.05 | failed |
| Old | 7, 12, 12 | 1,860 | 372 | 1.03 | passed |
| Old | 5, 5, 5; notaries preempt, with short slices | 7,224 | 1,939 | 0.94 | failed |
| | | | | | |
| Round the core, fewer entries | 5, 5, 5 | 1,578 | 529 | 1.22 | failed: one escrow, 5.5 s |
| … | 7, 12, 12 | 28 | 0 | 0.95 | failed: wallets too slow |
| … | 10, 10, 10 | 140 | 85 | 0.90 | failed: wallets too slow |
| | | | | | |
| … and four threads for good | 5, 5, 5 | 24 | 3 | 1.03 | passed |
| … and wallets borrow one | 5, 5, 5 | 985 | 162 | 1.05 | failed, and [found a bug](refunds-after-a-restart.md) |
| … with three threads | 7, 10, 7 | 196 | 108 | 0.72 | failed |
| | | | | | |
| Old (b9bc627) | 5, 5, 5 | 2,936 | 1,255 | 1.16 | failed |
| 3a38217 without the borrowed threads | 5, 5, 5 | 1,251 | 185 | 0.82 | failed |
| **3a38217** | 5, 5, 5 | **164** | **77** | 1.13 | passed |

Lower priorities help the committee, and move the trouble to wallets and hubs. Borrowing costs nothing until it is needed, so we chose that. On a quiet VM at 30 million an hour
the new code [costs the same](speed.md#round-the-core). Two runs on 12 cores with their disks in memory passed, on seeds 21 and 602. **No run of the code that we kept is known to have drawn the very fault above,** two members lost while
others sat on two committees, so that is not shown to be fixed.

**What went wrong on the way.** Four of the 10-core runs also refunded a payment, or a few, whose receiver had accepted over 2 s before the deadline: three of the old code, and the new with 7, 12, 12.
We did not trace them; a starved wallet is our guess. No run of the code that we kept, at the usual priorities, showed it.

Our first set of three shared one real disk, and all collapsed: syncs took 0.3 to 1 s, and blocks were up to 40 s apart. The old code with only the logging passed once on
12 cores, so one pass says little. We did not build an order of turns that passes over the dead: it learns two blocks late, and with f of 3 or more faulty proposers could hand the turn to each other.

Seed 602 ended with seven committees. Six were founded within a second, with no notary down, just after three wallets had restarted. We infer that their links to notaries took longer than the 3 s that
they waited. Each new link now starts that wait again (f44f723).

## Hubs again

On the real disk [the check failed](independent-check.md) in five of its next seven large runs, always on a hub's time limits, and never on a committee's. Those runs paid a third less than before,
which the last three rows above put down to the machine.

Reads were one cause. They waited in one line, and the next barrier waited for all of them, so a stream could not even go live. Now callers take turns, and so do each one's probes and other reads (55e16fd).
That first version let one waiting page hold every other queue to one read a round, which its second reader saw, and pages now have their own share (619c45d).
Seeds 502 and 21 then passed, once each. Seed 622, which had failed twice, was not run again, since nothing was done for its cause.

That left a starved hub taking 2 to 4 s after a failover to commit commands, or to bring its wallet's stream up to date.

## A hub's rounds, logged

We ran seed 622 on 12 cores again, twice, in a throwaway build of 7e50dbe that logged each long round and the leader's queues. Both failed. One found [a forgotten decline](withdrawals.md).
The other repeated T: two refunds at 46.6 s, voided at 51.8. The hub's leader got 5 to 10% of a core, so a round of 30 ms took half a second.

| Seen | Why | Now |
|---|---|---|
| **No entry from 49.1 to 51.8 s,** with 700 kB of commands waiting | A gap of 300 ms looks like a pause, after which a leader asks a majority for the time. Every round was such a gap, and voided the last question. | A command waits only for the first question asked after it arrived (abcab87). In a test where every round takes 400 ms, the old code answered none of 20. |
| The wallet's stream took 1.8 s to catch up by 900 changes | Quiet streams could be 4,096 behind, and each read its own page in turn. | They are at most about 1,024 behind, and one page serves all that are near the present (5fd053c). |
| Rounds of 200 to 760 ms that applied nothing | Senders probe a ledger that is late, and a round answered 200. | Probes have a share of their own, which falls to 32 as CPU gets scarce. At first it was 32 everywhere, which [may have hurt](many-machines.md#at-9c90845) an overloaded network (3a5a8db). |
| After the blackout, six seconds of 300 ms rounds, with the wallet's page waiting among 53 (a later run) | Every connector reads 1,000 escrows to report its losses. | It reads 50 at a time, and the wallet's pages have their own share (18f1153). |

**Our guess had been wrong.** From the code we had blamed the streams, which were the smaller part. The first row is a livelock, and it fits P and R too, though those runs were not logged.

We thought of two other ways out of it. Allowing longer gaps on a starved machine would let a real pause date a late claim as timely. A steady clock from the shell would save the question altogether,
but a new leader has nothing yet to tie it to, and that is just when its rounds are longest. Neither was built.

With the first three changes, seeds 622 and 21 passed side by side on 12 cores. The longest that a wallet's stream stayed behind was 1.3 and 0.9 s, against 2.6 and 2.4 s in the two runs before.
[The independent check](independent-check.md#on-9c90845) then passed all six of its runs on 12 cores, on 9c90845 and 3a5a8db. Two of the latter each had one escrow just over its 5 s, which the checker's own stalls excused.

### On 10 cores

To see what gives way next we ran three networks at once, on 10 cores each, so that the whole machine was full. All but one had their disks in memory. The counts are as above, and take in the blackout's own delay in some runs.

| Code | Seed | Over 2 s | Over 3 s | Paid, M/h | The check |
|---|---|---|---|---|---|
| ddc5c27, logging, beside a build and its tests | 622 | 969 | 191 | 0.85 | **failed:** 9 escrows late, 1 timely accept refunded |
| … | 21 | 279 | 67 | 0.83 | **failed:** 34 payments pending, 5 timely accepts refunded |
| … | 711 | 3,850 | 2,494 | 0.75 | **failed:** 1,091 escrows late, 20 payments pending |
| | | | | | |
| Old (7e50dbe) | 21 | 566 | 141 | 0.90 | **failed:** 38 escrows late, 2 payments pending |
| 7e6e4b8 | 21 | 154 | 3 | 1.08 | **failed:** 37 payments pending, for up to 6 s |
| … and wallets borrow a thread | 21 | 468 | 110 | 0.92 | passed |
| | | | | | |
| **9c90845** | 711 | 92 | 24 | 1.44 | passed |
| … and wallets borrow a thread | 711 | 403 | 26 | 1.20 | passed |
| … and wallets borrow a thread | 622 | 485 | 261 | 0.99 | passed |

- **Wallets give way next.** In the third run one had 55 ms of CPU in a round of 3.3 s. The fifth run's payments were all on two ledgers, during the checker's last burst, which looks the same. We have no fix for that:
  with a borrowed thread those runs passed, but they paid a sixth less and the checker stalled more, which excuses more. We did not keep it.
- **The timely accepts** were not withdrawn. Five had each taken a second to be answered. A signature goes lazily to all notaries but one, and what is lazy waits for a later round, so we think that it left too late.
  Nothing is lazy now in a long round (9c90845). We did not log that, and a wallet that gets no CPU can still be late.
- The escrows of the third run were late while two notaries were coming back from being muted. We did not trace that.

## What else is left

- **6e386f7's row is one run,** and from its 30th second it was less starved than the others (0.06 and 0.2 s a hop). The change may have done that, or
  the machine. Its two payments were voided 5.5 and 5.9 s after their wallet came back from the blackout, where 5 s are allowed. While 470
  processes restarted on those 12 cores, their ledger's followers twice lost its leader, and it settled nothing for the wallet for about 7 s. The voids followed within 2 s of its next commits.
- **No run of 6a59157 or later was late just after the pause,** which was M. But with e822cf5 some 80 escrows were up to 3 s late on ledgers that are not
  all hubs, also untraced. In that run a hub's stall cost a connector two universal hops.
- **A notary that comes back takes 3 to 25 s** on 12 cores. It must replay the blocks, and wait for the others' backlog to be counted.
- **A starved node takes needless detours,** 90 to 180 changes of route after one pause, and each makes a ledger ask about all its escrows again.
- The peak check was not run with a disk slowed on purpose, and none of these runs was as mild as M. On 16 and 20 cores dc2c3b8 [passed](independent-check.md); the old code was not run there.

## After a blackout

**Problem.** On dc2c3b8 the peak check failed on all 32 cores, with seed 502 at 10 million an hour: three payments were voided 6.6 s after their
refunds. Everything had just restarted, and one hub's commits took up to 2.7 s. 6e386f7's run on 12 cores looks the same.

We ran the first half of that workload with the scheduler sampled and a profile, and again with the core's stack logged in each long round.

| Seen | Now |
|---|---|
| Hubs' leaders were nearly always runnable, and got 0.2 to 0.4 of a core. The profile was flat, and the core's own goroutine was only 53% of it. | A replica whose round takes over 75 ms borrows a second thread, and so a second share. |
| A round of 0.4 s was spent waiting for the disk, for history. Up to ten pages were read in a round, and the failed hub had lost its page cache with its power. | One page a round. |
| By reading: only arrivals narrowed [the gate](gate.md), so it stood still when every payment took over 2 s. | Those count as late. |

| Code, seconds of load | Four hubs' longest commits after the blackout, s | Paid, M/h | |
|---|---|---|---|
| dc2c3b8, 120 | 2.7, 1.6, 1.3, 0.9 | 5.8 | **failed** |
| fc8f2cf, 60, beside a profiler and two small networks | 2.1, 0.9, 0.6, 0.5 | 6.0 | passed |
| … with the thread and the gate | 2.0, 1.1, 0.8, 0.7 | 8.1 | passed |
| eeef940, with all three, 120 | at most 0.8 | 6.4 | passed |

These are single runs, and the three changes were not measured apart. The thread alone did not help the hub that had lost its cache.

**A regression on the way.** Stretching the waits for a missing block (5cee63f) made `TestLossesDoNotCompound` fail in two runs of three: the tempo
counts those waits, so losses fed on themselves. Its mean commit had gone from 0.8–1.0 s to 2.4–5.6. They now stretch with the backlog alone, and it is 1.1–1.3 (fc8f2cf).
