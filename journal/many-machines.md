# On many machines

**Problem.** Everything had run on loopback. What limits Meridian when each ledger's replicas and each committee's members
are on different machines, and what do real power cuts and partitions do to it?

**Setting.** Virtual machines with AMD EPYC processors of varying speed. All traffic went through a software tunnel, one
thread on each machine, whose CPU is not counted under "nodes". Cores include the driver's machine, which had 8. Each run is
`meridian`, seed 1, for 60 s unless said, and was made **once**. CPU is from each machine's `/proc`, over some 40 s in the middle
of the run, divided by the rate offered. After the first run, nodes were dealt out by their measured CPU, heaviest first, and
the committee's members had machines to themselves. The code changed between runs, as noted. All of it is version 1 of the protocol,
which had a collector, except [one section](#three-sites-with-protocol-2).

## Finding the rate

| # | Cores | Notaries + other machines | Rate | Result | p50, p99 (ms) | Nodes' CPU (ms) |
|---|---|---|---|---|---|---|
| 1 | 64 | 7 × 8 cores, shared | 30M/h | **collapsed**: 27% paid | 1411, 57342 | 3.6 |
| 2 | 78 | 7 × 2 + 7 × 8 | 30M/h | passed | 77, 203 | 2.7 |
| 3 | 78 | the same | 50M/h | **collapsed**: 43% paid | 519, 38450 | 2.7 |
| 4 | 62 | 7 × 2 + 10 × 4 | 40M/h | failed: 81% paid, no breach | 1085, 10618 | 2.2 |
| 5 | 78 | 7 × 2 + 7 × 8 | 40M/h | failed: 89% paid, 9,865 escrows held too long | 3302, 14218 | 3.2 |
| 6 | 62 | 7 × 2 + 10 × 4 | 30M/h | passed | 167, 468 | 2.4 |
| 7 | 124 | 7 × 4 + 22 × 4 | 50M/h | passed | 96, 402 | 2.1 |
| 8 | 124 | the same | 70M/h | passed | 139, 678 | 1.7 |
| 9 | 128 | 7 × 4 + 23 × 4 | 85M/h | failed: all paid, 98.6% within a second | 173, 1188 | 1.5 |
| 10 | 256 | 7 × 4 + 55 × 4 | 100M/h | passed | 190, 504 | 1.5 |

Two more runs never began, each because one machine could not be reached. Nothing above 100M/h was tried.

**The collapses (1, 3).** The committee fell behind and never came back: 430,000 escrows were held, and 600 a second settled.
Wallets held back only when their own machine was strained, so they went on locking money. Ledgers repeated every overdue
question twice a second, and a profile showed notaries spending half their time on those. And each member sent the log the same
16,384 observations. The audit also reported disagreeing replicas and missing claims in these two runs. The ledgers were still
settling while they were read (see 52b554a), which would explain that, and no later run showed any such breach; but those two
histories prove nothing either way.

The same three causes were found on one machine at the same time, and those fixes are the ones kept (3d693c9, fc94a2b, 2eba33f).
Runs 5 and 6, the three sites and the first fault run used our own versions of the first two. Runs 7, 8 and 10 had an
early form of d04f83b; run 9 did not.

**A wrong guess.** We expected the single driver to be the limit. It took 3.6 of its 8 cores at 100M/h. We also began with
large machines, but the tunnel's one thread saturated there at 0.8 of a core, with cores idle and so no pacing. Four-core
machines have twice as many tunnels. At 100M/h only 83 of 256 cores were busy. What is nearly full is the collector's deciding
thread: 69% at 70M/h, of which 45% was signature checks. 85bdcb6 spreads those over threads; its gain has not been measured alone.

## Again, at f8818a4

Other machines, on which the hosts at times took back much of the CPU ("stolen", from `/proc/stat`: the mean, and the worst machine).
Twice we also ran 76ace98, from before the changes to recovery, on the same machines a few minutes later. Every run is here.

| Cores | Rate | Code | Paid | p50, p99 (ms) | Held too long | Stolen |
|---|---|---|---|---|---|---|
| 62 | 30M/h | f8818a4 | all: **passed** | 166, 363 | 0 | 2%, 9% |
| 124 | 70M/h | f8818a4 | 72% | 887, 7589 | 0 | 6%, 36% |
| 124 | 70M/h | 76ace98 | 43% | 1385, 40295 | 99,519 | 8%, 51% |
| 124 | 85M/h | f8818a4 | 42% | 5132, 11779 | 469 | 7%, 44% |
| 256 | 85M/h | f8818a4 | 90% | 201, 7779 | 0 | none |
| 256 | 100M/h | f8818a4 | 59% | 5140, 11361 | 0 | none |
| 256 | 100M/h | 76ace98 | 82% | 463, 8415 | 0 | none |

**Runs 8 and 10 were not repeated, by either code.** On 256 cores no machine was full. The committee kept up for a while, fell behind,
and never regained its pace: its log alone decided some 50M/h, and wallets refused the rest as `unavailable`. That took 35 s at 85M/h,
and at 100M/h under 10 s for f8818a4 and 30 s for 76ace98. One run of each cannot say whether that difference is the code's.
Where we looked, one member was near two cores and lagging in the log, which ends the unanimous path for all.

## Why a committee never regained its pace

We counted what each member sent the log, and why. These runs were stopped after 25 to 45 s, and not audited. "Starved" means that a
real-time loop took that share of each of the machine's cores. The hosts took up to half of some machines too.

1. **The seals could not get into the log.** A full block is shared equally, so the collector had a seventh, some 7,000 payments a second.
   At 100M/h, 27,000 were sealed each second and the log filed 18,000. A seal that is 5 s late has every member publish its observation,
   so the blocks stayed full of what was already decided. Members now take turns to log seals (0ba45d6).
2. **Full blocks slow every member, and giving up on the slowest kept them full.** While the log is behind and seals still beat it,
   members now wait up to 400 ms longer (3079207).
3. **Signature checks were on the deciding thread,** two fifths of its time. They now run beside it (6df4da0), and a message for many is
   encoded once. That was never measured alone.

None changes what counts as a verdict: the count, and the model, already took a seal from anyone.

| Cores, rate | Code | Starved | Result |
|---|---|---|---|
| 124, 70M/h | f8818a4 | A member, 55% for 10 s | Fell behind before that, its collector 20 to 37% stolen, and stayed so: 73% paid |
| 124, 70M/h | 3, and [fewer copies in the log](starvation.md) | The collector, 60% for 10 s | All paid; back to its pace 15 s later |
| 256, 100M/h | e3114d8, which has those | | Fell behind in 10 s: 63% paid |
| 256, 100M/h | With 1 | | Kept up. We had replaced one machine, which lost 40% to its host |
| 256, 100M/h | With 1, and longer waits at any high load | | Fell behind at 20 s, with a member 30% stolen. Dropped |
| 256, 100M/h | With 1 | A member, 70% for 10 s | Never regained: 65% paid |
| 256, 85M/h | With 1 | The collector, the same | Never regained: 75% paid. We then replaced that other member's machine |
| 256, 85M/h | With 1 | A member, 70% for 8 s | Never regained: 83% paid |
| 256, 85M/h | With 1, and blocks of 2 MiB | The same | Never regained: 87% paid |
| 256, 85M/h | With 1 and 2 | The same | **Regained** in 15 s: 93% paid |
| 256, 85M/h | With 1 and 2, and blocks of 2 MiB | The same | Regained in 13 s: 95% paid. Too little gain for doubling what a faulty proposer can send |

While a member is out the log alone decides 55 to 70M/h, and wallets refuse the rest as `busy`. That is still the limit to plan on.

**Had f8818a4 regressed?** We see no sign of it. By turns at 85M/h on 124 cores, for 30 s, 76ace98 fell behind twice, each time as one
host took 30 to 40% of a ledgers' machine. f8818a4 kept up once, and fell behind once, with its collector 17% stolen. 3079207 kept up twice.

## At dc2c3b8

One audited run each, with no breach, and every honest payment paid. No machine was replaced.

| Cores | Rate | Result | p50, p99 (ms) | Nodes' CPU (ms) | Stolen |
|---|---|---|---|---|---|
| 62 | 30M/h | passed | 213, 450 | 2.5 | 3%, 18% |
| 124 | 70M/h | passed | 156, 362 | 2.0 | 1%, 6% |
| 124 | 85M/h | passed | 215, 476 | 1.8 | 2%, 15% |
| 256 | 100M/h | passed | 148, 334 | 1.7 | 1%, 12% |

## At 3a38217

One audited run at 85M/h on 124 cores, with the same placement, on the machines that had just [passed the power cuts](recovery.md). It **failed**, and was
not repeated. There was no breach, but 93.2% of honest payments were paid (99.9% needed), and 87.7% within a second (99%): 66% in the worst 10 s (95%).
p50 was 377 ms and p99 2,280 ms; the nodes' CPU was 1.7 ms.

**The collector's host took 29 to 44% of its machine from 31 s to 55 s,** just after another member's had taken up to 39%. In dc2c3b8's run the collector
lost at most 3%. From 4 s to 29 s, each second's p99 had been 270 to 810 ms, and nothing was refused. Then the committee fell to 14,000 to 17,500 payments a second, of
23,600 offered, and from 37 s wallets refused 96,000 as `busy`. The other machines were under 80% busy, and no node crashed. The collector ended 82 blocks behind; it was level
6 s after the load stopped, and idle 10 s later. This is the limit [found before](#why-a-committee-never-regained-its-pace), so the changes to the notary have not removed it.

One run cannot say whether they moved it. Two things differed from dc2c3b8's run, on other machines, and we have traced neither:

- Payments begun from 1 s to 4 s had a p99 of 2.2 to 4.2 s, against 0.4. One machine of ledgers and wallets was then losing a quarter to its host, but so was one in the earlier run.
- While it kept up, the log made 12.7 blocks a second against 8.3, and the members used 10.7 cores against 10.3.

## At 9c90845

One audited run of the same workload and placement, on the machines that had just [failed the power cuts](recovery.md#why-run-14-failed). It **failed** all three marks for honest
payments, and was not repeated. To tell the code from the machines we then ran 619c45d on them, once. It differs from 3a38217 only in how a ledger takes its reads. Neither had a breach.

| Code | Machines | Honest paid (99.9%) | Within 1 s (99%); worst 10 s (95%) | p50, p99 (ms) | Nodes' CPU (ms) | Stolen: mean, worst, collector's |
|---|---|---|---|---|---|---|
| 3a38217 | Earlier | 93.2% | 88%; 66% | 377, 2280 | 1.7 | 2%, 21%, 21% |
| 9c90845 | These | 79.1% | 47%; 12% | 848, 6027 | 3.0 | 3%, 26%, 1% |
| 619c45d | These | 82.2% | 58%; 47% | 774, 4824 | 2.6 | 4%, 16%, 0% |

**Neither code kept up on these machines, from the first seconds.** At 55M/h both had cost a quarter more CPU here than 3a38217 on the earlier ones. This time the collector
lost almost nothing, and no member fell behind in the log. But the host of the wallet with the most payments open took 21 to 31% of its machine throughout. That wallet had 6,000 open by 10 s, and from
about 6 s wallets refused payments as `busy`. Until 42 s about 20,000 a second were paid, of 23,600 offered. With 619c45d that machine lost 6%, others more, and the pace was the same.

| p99 (s) of payments begun in second | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| 3a38217 | 1.0 | 4.2 | 2.6 | 2.2 | 0.8 | 0.7 | 0.5 |
| 9c90845 | 1.0 | 1.7 | 1.8 | 4.8 | 4.3 | 3.5 | 2.1 |
| 619c45d | 0.9 | 1.2 | 4.3 | 2.5 | 1.6 | 4.2 | 5.5 |

Here the slow start never ended, so these runs do not explain 3a38217's.

**From about 43 s, 9c90845 fell further, and 619c45d did not in the same way.** Wallets went from 11 cores to 14 and connectors from 7.7 to 8.9, while the pace dropped to 12,000 a second. The hosts' mean
share rose only from 2% to 4%. In all, 86,000 payments ended `unavailable`, 24,000 `deadline_passed` and 18,000 `ledger_slow`. 619c45d's wallets stayed under 11 cores, its pace dipped to 14,500,
and none ended in those ways. We took no profile, and one run of each cannot say that this is the code's doing. One suspect, not tested, is that 9c90845 stops holding messages back for company once a round is long.

## Old and new, by turns

f018e4b **failed** the same way on other machines (seed 762, audited, no breach): 73% paid, 24% within a second, and 250,000 `unavailable`. Hosts took 5% on average, 27% of one machine and 14% of a member's.
So we ran it by turns with 619c45d, on one more set of machines, with the same placement and workload. **All six runs missed the marks.** They were not audited.

| In this order | f018e4b | 619c45d | 619c45d | f018e4b | f018e4b | 619c45d |
|---|---|---|---|---|---|---|
| Honest paid, % | 77.6 | 70.7 | 60.0 | 55.8 | 66.4 | 63.1 |
| Within 1 s, % | 46 | 34 | 24 | 14 | 19 | 18 |
| `unavailable`, thousands | 66 | 242 | 199 | 435 | 328 | 398 |
| Wallets' cores | 10.7 | 12.3 | 13.7 | 14.2 | 13.8 | 14.4 |
| Stolen, %: mean, worst | 6, 20 | 7, 28 | 7, 26 | 8, 25 | 7, 24 | 7, 32 |

**Our suspicion was wrong:** the old code falls in the same way, and runs differ far more than the codes. What both show is that overload on uneven machines is handled less well than on one. Nearly every `unavailable` names the
receiver's wallet. The gate feels only the sender's own machine and the committee, so we think that it does not hold back for a receiver that is starved. We have not traced that.

## Three sites, 80 ms apart

62 cores, 20M/h, `commit_ms` 100. Each ledger had a replica at each site, the committee was split 3, 2, 2, and the driver was
at the first. Every honest payment was paid, with no breach, at p50 858 ms and p99 1,286 ms. So it **missed** the latency marks:
77% were within a second. Hops are prepared one after another, and each crosses between sites to commit, and mostly to be asked for.

Six hops, a fifth of Meridian's payments, need nine round trips one after another: the proposal, six prepares, the committee's batch,
and the settling. That is 720 ms. There are also 19 single messages in line, of 40 ms if they change site: the order, two for each hop,
the offer and its answer, the signature, the verdict, its notice and the receipt. A second has room for seven, and no work. None of
the round trips can simply go: a connector must see its escrow committed, and preparing during the proposal would lock money for
payments that are then refused.

**Placement did not help.** Replica 0 usually leads (39 of 40 here), so we put it and the wallet at a site chosen by the ledger's hub,
and each connector where most of its accounts were. On 124 cores at a905c10 that gave p50 885 ms and p99 1,534 ms, with no breach. The
driver, still at one site, adds up to four crossings. And only 97.7% of honest payments were paid: half the ledgers were at one site, where a
wallet refused 4,800 as `busy`. A strained wallet keeps only what it can finish in 400 ms, which at this distance is almost nothing.
A run with the nodes dealt out as before was stopped while its ledgers were still being read, so there is no like-for-like figure.

**At dc2c3b8 it missed again,** on 62 cores: all paid and no breach, p50 994 ms, p99 1,340 ms, and 52% within a second. That is worse than the first
run, but not for the code's sake: f8818a4, next on the same machines, had 1,027 ms, 1,893 ms and 45%, and refused 2% as `busy`.

## Three sites, with protocol 2

**It still misses the mark of a second, and at 20M/h on these machines it can collapse.** Nine machines of 8 cores, three at each site, and a tenth for the driver. `commit_ms` was 100, and the other settings were the defaults.
Every node was dealt out in turn, notaries too, so each ledger had a replica at each site. That puts every replica 0, which usually leads, at the driver's site. After the first run we took the sites in turn for those too.
Version 1 had 17 smaller machines, so twice the tunnels, and its notaries had their own. We did not run it on these. Every run is here, in order, and each began on a cold network.

| # | Seed; rate; length | Code | Paid, of which 0.5% are declined | p50, p99 (ms) | Within 1 s | Stolen: mean, worst |
|---|---|---|---|---|---|---|
| 1 | 1461; 20M/h; 60 s | c3e23ac, leaders at one site | **collapsed**: 67% | not audited | | 3%, 17% |
| 2 | 1467; 12M/h; 20 s | c3e23ac | 99.5% | 855, 1159 | 90% | 7%, 35% |
| 3 | 1462; 20M/h; 60 s | 2d36d76 | 99.5% | 913, 1347 | 71% | 4%, 16% |
| 4 | 1468; 20M/h; 60 s | With stale reads | **collapsed**: 55% | not audited | | 7%, 25% |
| 5 | 1467; 12M/h; 20 s | The same | 99.5% | 778, 1085 | 98% | 10%, 24% |
| 6 | 1469; 20M/h; 60 s | 06ed1cc | 99.5%; 36 `busy` | **886, 2796** | 75% | 4%, 15% |

No audited run had a breach. We stopped runs 1 and 4 before their audits; in both, no escrow was still held 10 s after the load. Run 1 waited two minutes to begin, while the driver asked 770 nodes for their CPU one by one. It now asks many at once.

Run 6 fell behind as runs 1 and 4 did, but recovered. Each of its first 12 seconds had a p99 of 1.5 to 5.7 s, and it used five committees. From 13 s on, each second's was 1,050 to 1,270 ms.
In runs 5 and 6 we lifted the delays once the load had ended, since reading the replicas takes minutes with them.

**No payment was locking its hops at once.** `stages.py` showed the other escrows a whole commit after the first. The two reads that let `Lock`s leave each waited for the leader to hear from a follower, and so came no sooner than the sender's escrow.
`world` did not show this, since its commits are slow and its replicas together. The reads [may now be stale](parallel-locking.md#reading-the-slot-instead-of-remembering-keys), as in 3251430.

| Mean ms; and of the slowest 1% | Run 2 | Run 5 | Run 3 | What distance asks of it |
|---|---|---|---|---|
| The order waits in the driver | 34; 53 | 32; 59 | 36; 53 | The driver has two calls at a time to each wallet |
| The first escrow | 218; 392 | 210; 315 | 227; 392 | The order, any proposal, a `Prepare` and a commit |
| The other escrows | 185; 200 | **110; 131** | 193; 219 | The reads, a `Lock`, and its `Prepare` and commit, beside the first |
| The offer | 63; 81 | 68; 89 | 68; 100 | The last consent, and the way to the driver |
| The acceptance waits in the driver | 30; 56 | 29; 63 | 33; 59 | As for the order |
| The first escrow executes | 242; 300 | 254; 315 | 286; 501 | The acceptance, the `Submit`, the votes and a commit |
| The rest, and the receipt | 76; 113 | 65; 105 | 78; 123 | |

A payment that crosses between sites at every step needs 720 ms with no work at all, and 80 more for each round of proposals. So the aim of 600 ms is out of reach with nodes placed at random.
Making the two reads during the proposal would save a round trip for the slowest. We did not build that, since the balance would have to be read again if the sender paid anything meanwhile.

**The collapses are not mended.** Each machine's tunnel took 0.7 to 0.9 of a core, which is [where it saturates](#finding-the-rate), while a tenth to a half of the CPU was idle. In run 1 a machine sent some 40,000 packets a second, and nearly half were bare acknowledgements.
Both runs fell behind in their first 5 s, and then swung between 10,000 and 100,000 escrows held. We saw three things add traffic once votes were late, and did not measure their shares:

- Ledgers asked every member for whole certificates. In run 1 the leaders on one machine sent notaries 440 MB, and in run 2 under 1 MB.
- Links to leaders took detours through other replicas.
- Wallets had more committees founded, to replace members whose votes were only late.

Wallets grow careful when they wait for a CPU or notaries say that they are behind, and a congested network need cause neither. Run 4 is also the first with stale reads, so we cannot rule those out, but run 1 collapsed without them, run 6 did not with them, and run 5 cost no more CPU than run 2.

### The same machines, with no delays

Each workload ran once, at its own rate of 2M/h and its full length, on four machines and a driver's. All **passed**, with no breach. `inflight` and `grief` ran a few commits before 06ed1cc, with stale reads.

| Workload, seed | Code | Paid | p50, p99 (ms) | Stolen: mean, worst |
|---|---|---|---|---|
| `meridian`, 1464 | 06ed1cc | Every honest payment | 67, 136 | 5%, 21% |
| `universal`, 1465 | 06ed1cc | The same | 64, 199 | 7%, 18% |
| `inflight`, 1463 | | All, with 53,000 in flight | 87, 170 | 8%, 21% |
| `grief`, 1466 | | 99.9% of honest ones within a second, and 99.6% of slow ones | 117, 333 | 9%, 22% |

## Power cuts and partitions

A power cut here kills a machine's programs without closing their connections, and drops what was not synced. Each run is 180 s:

| At | Fault |
|---|---|
| 20 s | Power cut on a machine with replicas, wallets and connectors; started again after 5 s |
| 45 s | The same on the collector's machine |
| 70 s | One machine cut off for 8 s |
| 95 s | About a third of the machines cut off for 8 s, with two notaries and one replica of every ledger |
| 121 s | Power cut on every machine but the driver's (in the first run, notaries a second later); started again at 125 s |

Set before the first run and never changed: `down_ms` 15,000 and `settle_ms` 10,000, as in `chaos`; only 119 s to 132 s excused;
99% paid within a second from 5 s to 17 s, and again from 160 s; 80% paid of those before 110 s; no declined payment paid.

| Run | Cores, rate | Paid | Within 1 s, from 160 s | Breaches |
|---|---|---|---|---|
| First | 62, 25M/h | 83% | 100% | none: **passed** |
| At 6a6f9f9 | 124, 55M/h | 79% | 62% | 27,623 held too long |
| With heartbeats (bc4242e) | the same | 77% | 20% | 64,567 held too long |
| With b62cc80 to d04f83b | the same | 88% | not audited | not audited: stopped to fix what it showed |
| With 5d305f6 too | the same | 88% | 66% | 118,225 held too long |

No audited run lost or misdirected money: every breach is of the time to settle. After the last run's final cut, one hub lagged until
the load stopped. We suspected the history reads of its restarted wallet, which was mostly wrong: [recovery.md](recovery.md) has
the causes, and fifteen more runs.

What the runs did show is that recovery feeds on itself:

1. **A follower did not notice that its wallet had lost power.** It only reads, so it learned from TCP's keep-alive, after 15 s.
   Meanwhile the restarted wallet took payments whose receivers never saw the offer. A killed process closes its sockets, so no
   test on one machine could show this. Streams now beat each second, and the client gives up after three. One machine's power
   cut then left 2,700 payments unpaid in the next 15 s, in place of 6,600 with 27,000 still open.
2. **Every wallet let in all its waiting orders at once.** A wallet that restarts now starts slowly (b62cc80).
3. **Payments that waited for an obstacle all went when it cleared,** and blocked it again. At most 1,024 now wait (d9f74cf).
4. **Without its collector the committee's log only just carries 55M/h:** it kept up in one run and not in the next. In a backlog,
   different members now speak first of each payment (d04f83b). That was not measured alone.
5. **Our fix for 1 had a fault of its own.** A hub's stream was silent while it caught up, so its follower gave up and began
   again for a minute. It now beats then too.

A shorter trial compared 1 to 3: 128 cores, 60M/h, a power cut everywhere at about 4 s, for 4 s, and nothing excused.

| With | Paid | Escrows held at the peak | Held too long |
|---|---|---|---|
| None of them | 60% | 396,000 | 955 |
| 3 | 63% | 380,000 | 103,963 |
| 1 and 3 | 86% | 306,000 | 2,354 |
| 1 and 2 | 90% | 198,000 | 0 |

Not run here: universal mode, lost disks and cheats.

## Four times the network

[`regional`](../lab/workload/generate/ring.go) joins four copies of Meridian in a ring, so routes keep their lengths and each
ledger its load. 22% of payments end in another copy. Trust differs by copy, and five committees were founded. Notaries shared
machines with the rest, one to each. Both runs passed.

| | Ordinary | Four times | Ratio |
|---|---|---|---|
| Ledgers, connectors, notaries | 40, 300, 10 | 160, 1,200, 40 | |
| Four-core machines; rate | 10; 10M/h | 40; 40M/h | |
| Nodes' CPU a payment (ms) | 4.05 | 4.11 | 1.01 |
| Ledgers, notaries, connectors, wallets | 1.74, 0.76, 0.64, 0.91 | 1.85, 0.80, 0.60, 0.87 | |
| All CPU on those machines, with tunnels and kernel (ms) | 8.2 | 8.7 | 1.06 |
| p50, p99 (ms) | 72, 235 | 102, 234 | |
| Resident memory of a wallet; of a connector (MB) | 64; 38 | 126; 44 | |

**Every wallet links to every connector:** 12,000 links became 192,000, of 241,000 connections in all. Idle links cost no CPU that
we could see, but about 60 kB at the wallet and 50 kB at the connector: 1.3 GB became 21 GB. A short profile of one wallet had
the route search at a tenth of its time. This workload is kind in one way: each ledger pays about as many others as before.
