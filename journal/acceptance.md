# Full runs under faults

Every full-length run of the fault workloads, in order, at 2 million payments an hour with 470 processes. **None had a quiet
machine:** three runs shared its 32 cores, at raised priority, with other work. Three networks also saturate its one disk (syncs took
40 to 140 ms), so after the first few runs only one at a time used it. The others kept their data in memory, where a sync is free.
`amnesia` and `treachery` come from [the generator](../lab/workload/generate/faults.go); their marks were set before any run, and not changed.

Latency is in ms, of all paid payments, and includes slow ledgers and outages. CPU is ms for each paid payment, and falls as the
machine gets busier, since nodes then [sleep more](pacing.md). A starred run was of a change before it was rebased: the nearest commit
is named. Keys are new in each run, so a seed does not fix which notaries sit on the committee. "Far collector" is `race` with the
collector delayed as well, which `race` itself does three times in ten.

| Workload | Seed | Commit | Data | Result | p50 | p99 | CPU | What was missed, and why |
|---|---|---|---|---|---|---|---|---|
| chaos | 1 | 435cb6c | disk | none |  | |  | did not start: another network had taken its ports |
| slow-ledger | 1 | 435cb6c | disk | **failed** | 1,090 | 18,393 | 10.1 | bystanders 69% within 1 s, and 0.1% at the end: saturated disk |
| race | 1 | 435cb6c | disk | **failed** | 1,127 | 22,103 | 21.7 | all marks of honest and in-time payments; 36,842 held too long: (1); the rest (6) |
| chaos | 1 | 435cb6c | disk | **failed** | 761 | 7,148 | 21.4 | all marks of honest payments; no verdict in the last 110 s, so 118,367 held too long: (1), (2) |
| amnesia | 1 | 435cb6c | disk | none |  | |  | stopped at 243 s, as the committee had stalled at 65 s: (1), (2) |
| race | 1 | 634a847* | memory | **failed** | 428 | 2,368 | 16.4 | 99.5% paid, 93% within 1 s, 99.4% of in-time: starved of CPU, by five runs at once |
| chaos | 1 | 634a847* | disk | none |  | |  | stopped at 286 s, as the committee had stalled at 130 s: (2) |
| amnesia | 1 | 634a847* | memory | **failed** | 552 | 6,850 | 12.7 | 97.2% paid, 68% within 1 s, 78% in the worst slice: starved of CPU |
| slow-ledger | 1 | 634a847* | memory | passed | 275 | 16,140 | 9.8 |  |
| chaos | 1 | 634a847* | disk | none |  | |  | stopped at 5 s: the wrong binary |
| chaos | 1 | 3d693c9* | disk | passed | 254 | 920 | 15.4 |  |
| race | 1 | 85bf4a6* | memory | passed | 405 | 867 | 17.9 |  |
| treachery | 1 | 85bf4a6* | memory | passed | 239 | 2,140 | 10.2 |  |
| inflight | 1 | 85bf4a6* | memory | **failed** | 240 | 1,895 | 15.2 | 97.0% within 1 s, 62% in the worst slice: starved of CPU, it seems, for 15 s with four runs at once. No fix but (3) |
| grief | 2 | fea76e6 | disk | passed | 242 | 501 | 13.8 |  |
| race, far collector | 3 | fea76e6 | memory | **failed** | 631 | 1,902 | 16.3 | 85% within 1 s, 36% in the worst slice: (4) |
| universal | 1 | fea76e6 | memory | passed | 131 | 350 | 9.1 |  |
| race | 2 | fea76e6 | disk | passed | 302 | 667 | 21.9 |  |
| amnesia | 1 | 6797ce6 | disk | **failed** | 434 | 4,264 | 20.6 | 88% within 1 s at the end: (5) |
| race, far collector | 3 | 6797ce6 | memory | passed | 327 | 1,050 | 18.3 |  |
| inflight | 1 | 6797ce6 | memory | passed | 173 | 349 | 16.0 |  |
| grief | 3 | 6797ce6 | memory | passed | 182 | 341 | 12.5 |  |
| slow-ledger | 2 | 6797ce6 | disk | passed | 95 | 16,462 | 13.1 |  |
| slow-ledger | 3 | 1142b47 | memory | passed | 103 | 18,073 | 10.5 |  |
| chaos | 2 | 1142b47 | memory | passed | 128 | 578 | 12.5 |  |
| amnesia | 1 | 1142b47 | disk | passed | 103 | 5,991 | 15.1 |  |
| grief, defence off | 2 | 32874c2 | memory | **failed** | 189 | 564 | 15.5 | as it should: 94.8% of honest payments within 1 s, and 79% paid in the worst slice |
| grief | 4 | 32874c2 | memory | passed | 154 | 343 | 13.2 |  |
| chaos | 3 | 32874c2 | disk | passed | 124 | 503 | 15.3 |  |
| universal | 2 | 32874c2 | memory | passed | 32 | 200 | 10.5 |  |
| race | 3 | 32874c2 | disk | passed | 115 | 336 | 23.4 |  |
| slow-ledger | 4 | e6fc507 | memory | passed | 63 | 15,369 | 11.0 |  |
| treachery | 2 | e6fc507 | disk | passed | 60 | 446 | 13.4 |  |
| race | 4 | e6fc507 | memory | passed | 239 | 906 | 21.6 |  |
| meridian | 1 | e6fc507 | memory | passed | 143 | 280 | 12.1 |  |
| amnesia | 2 | e6fc507 | memory | passed | 166 | 4,912 | 13.9 |  |
| chaos | 4 | e6fc507 | disk | passed | 124 | 614 | 14.9 |  |
| chaos | 91 | 5882c44 | disk | passed | 48 | 427 | 17.8 |  |
| race | 91 | 5882c44 | disk | passed | 77 | 309 | 32.1 |  |

### At f8818a4

All with data on the real disk, two networks at a time on the same machine, and each run once. Those on seed 231 came before the last changes.

| Workload | Seed | Commit | Result | p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| amnesia | 231 | 1f42111 | **failed**: three marks, and 207 escrows held too long. See below. | 341 | 6,091 | 20.3 |
| chaos | 231 | 1f42111 | passed | 344 | 1,588 | |
| slow-ledger, treachery | 231 | 1f42111 | none: stopped at 213 s and 198 s, as a third network had saturated the disk | | | |
| amnesia | 231 | d60db55 | passed | 140 | 4,680 | 24.1 |
| chaos | 241, 242, 243 | f8818a4 | passed, each | 218–245 | 1,074–1,140 | 19.4–20.9 |
| race | 241, 242, 243 | f8818a4 | passed, each | 242–382 | 681–1,164 | 29.6–37.0 |
| slow-ledger | 241, 242, 243 | f8818a4 | passed, each | 118–185 | 15,701–18,028 | 17.1–19.5 |
| amnesia | 244 | f8818a4 | passed | 186 | 4,372 | 21.3 |
| treachery | 244 | f8818a4 | passed | 110 | 1,013 | 19.3 |
| tangle | 244 | f8818a4 | passed, with every honest payment paid | 117 | 640 | 20.7 |
| grief | 245 | f8818a4 | passed | 107 | 428 | 20.8 |
| tiny, at its own rate | 246 | f8818a4 | passed | 20 | 44 | |

In the failed run the power was out for 30 s instead of 5: the injector took that long to start the last of 470 processes, because it had
begun to ask each of them a hundred times a second whether it was ready (fixed in d60db55). The one escrow that we traced settled 2 s after its
ledger's last replica was started and it had a leader. A third network shared the machine too, which we take to be why a mark was missed before
the cut. The second run had the fix and a quieter machine, so it does not separate the two. The same workloads at 10 million are in [speed.md](speed.md).

### The final code

eeef940, on the real disk, once each, mostly two networks at a time. The other workloads ran at 10 million or more: see [speed.md](speed.md#the-final-code).
`amnesia`, `treachery` and `tangle` were not run again.

| Workload | Seed | Result | p50 | p99 | CPU |
|---|---|---|---|---|---|
| universal | 351 | passed | 76 | 413 | 16.1 |
| inflight | 352 | passed | 96 | 362 | 28.2 |
| tiny, at its own rate | 353 | passed | 18 | 42 | |
| race | 354 | passed | 257 | 757 | 34.5 |
| grief | 355 | passed | 41 | 168 | 29.5 |

## What they found

No audit found two verdicts or, but for (6), lost money. What failed was recovery: a committee that fell behind stayed behind.

1. **The log's timeouts were fixed.** With slow syncs each height began with rounds that had to fail, at 25 ms more a round, and
   their blocks slowed the disk further. We inferred that, and then showed it on a simulated clock: with members 600 ms apart an
   entry waited 19.4 s (median). With timeouts that follow the time of a round's votes (634a847) it waits 3.1 s.
2. **We took that for the whole cause, and the next run stalled on a healthy disk.** A profile showed the members spending about 70% of
   their CPU on ledgers' repeated questions. Those now slow down as they grow (fc94a2b), no more than f proposers are hurried at once
   (cc1ece7), and receivers refuse new payments under a committee that is far behind (3d693c9). No committee has stalled since. These
   went in together with a second thread for notaries (5f9ba95), so we cannot say how much each did.
3. **Stuck payments filled a strained wallet's window,** and kept out those that went another way. One that has been overtaken now
   leaves it (85bf4a6). This came from reading the code after `busy` refusals in `slow-ledger`, and was not measured alone.
4. **A far collector cost four crossings.** With a deputy (6797ce6) the median payment under the delay took about 440 ms, where it
   had taken 700 or more. Moving the collector's role would save no more, and needs agreement on who has it.
5. **The power cut was dear twice over.** The injector made and removed a file for each sync, so replicas cost 12.4 ms a payment
   against 7.3 in `chaos` (d20018a). And a wallet that came back before the committee's quorum founded a second one (1142b47). The
   machine was also less busy when the run was repeated.
6. **The driver read ledgers that were still moving,** once a run had outlived its end, and the audit saw torn copies as lost money.
   So we judge from the first `race`, whose examples of that were all in its last 20 s; we did not prove it row by row.
   It now waits for them (52b554a). An earlier starved run of `tiny` with 24 breaches may have been the same. Its history was not
   kept, and `tiny` on one core at the lowest priority passed, so we do not know. The next section tries again.

## Starved on purpose

`tiny` for 30 s, with all 33 nodes and the driver on one core of a busy machine, and then with busy loops on that core too, from 6 s on.
Every run missed its marks. The last two rows are of the code before 52b554a, whose driver did not wait.

| Seed | An hour | Busy loops | Paid | `held_too_long` | `connector_lost` | Any other breach |
|---|---|---|---|---|---|---|
| 4, 1, 2, 3 | 1, 2, 4, 8 million | 0 | 67%, 40%, 23%, 12% | 0 | 0 | 0 |
| 4 | 1 million | 30 | 17% | 160 | 0 | 0 |
| 1 | 2 million | 80 | 3% | 701 | 14 | 0 |
| 4, old driver | 1 million | 30 | 13% | 42 | 0 | 0 |
| 1, old driver | 2 million | 80 | 7% | 177 | 14 | 0 |

**Starving does lose connectors' money, and that is no fault of the driver's.** We followed all 28 losses through the history. Each is a
universal payment whose outgoing escrow executed between 6 and 16 s, and whose incoming one, on L03 in 21 cases, then expired unclaimed.
In each the ledgers were far outside their published 1.9 s. In the first run L03 went through 33 terms, and showed at 21 s what it had
executed at 7 s; in the second it refunded only at 36 s what had expired from 18 s on. Each loss is in its connector's log, with its cause.
That is [promise 2](../docs/promises.md) beyond its bounds. No atomic payment was mixed, and in all eight runs the replicas agreed and
conserved money. So money breaches in a starved run need no torn copy to explain them. We could not produce a breach by replicas, even
with the old driver, so (6) is still not proved.

## Small networks, other weather

Six or seven ledgers and 7 to 12 notaries, 200,000 payments an hour in both modes for 60 s, with data in memory. One run each.

| World | Result |
|---|---|
| Five replicas, two at a time wiped, restored from old disks, cut off or dead | passed |
| Three sites, 40 ms or 100 ms apart | passed: p99 511 and 1,009 ms |
| Replicas, wallets and connectors 100 ms from everything | passed: p99 2,454 ms |
| A site cut off; wallets paused, cut off and wiped; a committee without a quorum for 12 s | passed, each |
| The collector silent, censoring, lying, equivocating, paused and cut off in turn | passed: p99 501 ms |
| Five kinds of trust, needing several committees, with a member wiped and one lying | passed |
| Clocks 1 s out; 2,000 payments in a second to one receiver; atomic mode on slow ledgers | passed, each |
| Deadlines of 300 ms to 2 s | passed: 4 of 3,336 refused |
| Exactly 3f+1 notaries, one dead from time 0 and one silent | **failed**: no committee could be founded. Passed once wallets found one at their start (1dc2f98). A second committee still needs all its members up. |
| One clock at a time an hour out | **failed**: a ledger's leader put off its next question by the hour, and held an escrow. Passed with ed7308a. |
| Partial cuts: a ledger's leader from only the notaries, the connectors or its wallet | **failed**: payments waited for the cut to end. 2.8% were not paid, and one escrow was held 1.1 s too long. Passed with [detours](partial-cuts.md) (20dfa0c). |

The runs that timed failover and verdicts passed too; their figures are in [ledger.md](../docs/ledger.md) and [notary.md](../docs/notary.md).

## On 55e16fd

All eight, one at a time, on new seeds and the slower of our two kinds of machine. **They are shortened runs,** at the workloads' own rates, so `inflight` had only some 6,000 in flight. All passed, with no breach.

| Workload | Seed | Seconds | p50, p99 ms |
|---|---|---|---|
| `meridian` | 641 | 40 | 45, 96 |
| `universal` | 642 | 40 | 30, 82 |
| `inflight` | 643 | 40 | 37, 116 |
| `race` | 644 | 40 | 126, 372 |
| `slow-ledger` | 645 | 60 | 29, 5,616 |
| `grief` | 646 | 60 | 32, 126 |
| `chaos` | 647 | 120 | 58, 573 |
| `tiny` | 648 | 30 | 18, 35 |

Before that we began full runs of 3a38217, two at a time. [`meridian` failed a latency mark](speed.md#round-the-core), with the disk they shared swamped, and we stopped `inflight` and `universal` unfinished.

## On f018e4b

All eight at full length and their own rates, one at a time, once each, on new seeds and the real disk. **All passed, with no breach.**

| Workload | Seed | p50, p99 ms | CPU ms | MiB | Seconds waited for the host |
|---|---|---|---|---|---|
| `meridian` | 771 | 20, 35 | 14.1 | 7,225 | 45 |
| `universal` | 772 | 18, 41 | 10.9 | 6,518 | 131 |
| `inflight` | 773 | 19, 37 | 18.6 | 10,043 | 121 |
| `race` | 774 | 60, 800 | 26.9 | 7,283 | 99 |
| `slow-ledger` | 775 | 20, 17,046 | 12.9 | 7,932 | 104 |
| `grief` | 776 | 23, 44 | 16.9 | 7,298 | 228 |
| `chaos` | 777 | 26, 437 | 16.7 | 7,343 | 266 |
| `tiny` | 778 | 8, 15 | | 332 | 0 |

We had begun the same on 3a5a8db. `meridian` and `inflight` passed (seed 732), and the machine was shut down before the others' results were read (seeds 733 to 736, 738 and 740). A `chaos` on 9c90845 (737) we stopped unfinished, when the code changed.
