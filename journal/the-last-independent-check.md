# An independent check of release 4.3

Somebody who wrote none of the code ran these on real processes, with new seeds: once midway, and once on the last code. [The checklist](../lab/check/PROMISES.md) numbers the promises.

**No run split an atomic payment, broke a balance, paid a key twice or gave a wrong answer. But the check is not a clean pass:** six runs on the last code breached a rule about time or a log, all while the host was taking CPU from the machine. Four were made once more on a new seed and passed, and `laggards` then had no breach.
**`laggards` missed its marks in all three runs,** `chaos` and `outage` missed theirs in their only ones, and no quiet run shows that they are met. The check also found one new bug, of class E.

## On the last code

The code is that of a98c3563. Six runs went at once, on four or eight cores each. After the first three minutes the host took up to 41% of the CPU, and later 5 to 28%. *Beat* means the longest, 200 ms.

| Promises | Run | Seed | Result |
|---|---|---|---|
| 1 to 9, 16 | `run.py --standbys --tickets --horizon 5`, beat | 60201 | Passed, with 5,288 paid. Takeovers took at most 1,255 ms. |
| 1 to 9 | `peak.py`: power cuts, wrong clocks and a cheat, at 0.7 million an hour | 60208 | Passed, with 17,719 paid. |
| 1 to 9 | `run.py --distance 30 --cheat` | 60202; 60224 | **Failed** `every_payment_ends` once: a refund was told just over 5 s late, while messages were slow. A connector lost one universal hop beyond its bounds. The second passed. |
| 3, 8 | `run.py --members`, beat; `ordeal.py` with bad disks | 60204; 60207 | Passed. |
| 10 | `known.py --blackout`, beat | 60203 | Passed. |
| 11, 13 | `setbacks.py`, two restores, beat | 60205 | Passed. 400 hops were put back. |
| 3, 7, 13 | `setbacks.py`, lost and old disks, beat | 60206; 60225 | **Failed** `never_back_unannounced` once, on a line of a log. The second passed. |
| Credits | `surge-five` on `small`, at 16 million | 60213 | Passed. It paid 148,000 orders and refused 341,000, and there were 13 hand-overs. |
| Hand-overs | `laggards` on `small`, at 8 million | 60214; 60223 | **Four of `timely_unpaid`,** and then no breach. **Each missed six marks of ten.** |
| 1, 4, with liars | The liars | 60209; 60221 | **Six of `timely_unpaid`,** with 41% of the CPU taken. The second passed, with 26% taken. |
| 4 | `brink` on `corridor`, beat | 60210; 60222 | **71 of `timely_unpaid`,** with 39% taken. The second passed, with 28% taken. |
| 2, 5 | `treachery` on `corridor`, beat | 60211 | Passed. |
| 1 to 8 | `chaos` at 1 million, beat | 60216 | No breach. It **missed** two marks on time, with 38% taken. |
| 3, 8 | `outage` on `small`, at 6 million | 60215 | **One of `timely_unpaid`, and three marks missed.** It was not repeated. |
| The upgrade from 4.2 | Drained, undrained and half finished; the desk, with a folder and with a store | | Passed. |
| 8, 13 | The rotations; the lone notary; `TestArchivesOutliveKillsOfNodesAndOfTheirStore` | | Passed. |
| 12 to 15 | Both lives of `lab/life`; `examples/firm` | 60212 | Passed. We first gave the two lives too little time together, and ran the treasurer's again. |

We put those of `timely_unpaid` down to [bug 4040](bugs/4040-a-starved-network-is-late-with-refunds.md). In `laggards`, the four came while their wallet was up to 6.8 s behind its ledger. That collapse began 3 s into the region's surge, at about the time that the host began to take CPU, and the record cannot tell those apart. The rest were not traced one by one.
**The first miss of `laggards` in seed 60214 came before that.** The leader with a slow disk handed over in 0.9 s, and yet only 17% were prompt from 3 to 7 s after the fault. We did not find why.

## Midway

These had six cores of a busy machine, at commits from e28242d7 to 61a7a7cb. The trials are described [below](#the-trials).

| Run | Seed | Result |
|---|---|---|
| `run.py --standbys --tickets --horizon 5`, beat | 60107 | Passed, with 5,325 paid. Takeovers took at most 778 ms. |
| `setbacks.py`, two restores, beat | 60102 | Passed. 404 hops were put back. |
| `known.py --blackout`, beat | 60106 | **Failed** `choices_kept`, since the check was wrong. The same record passes now. |
| `peak.py` | 60105 | **Failed** `busy_only_for_the_busy`. Every other check passed, with 17,272 paid. |
| `ordeal.py --only hung full dark in_turn` | 60108; 60109 | The script crashed, and was mended. It then passed. |
| `brink`; `treachery`, on `corridor`, beat | 60114; 60115 | Passed. |
| `world-lying` at 300,000 an hour, beat | 60117 | No breach. It **missed** its mark, with 92.6% paid in 2,060 ms. That mark allows for no beat. |
| `laggards` on `small` | 60116 | No breach, and 16 hand-overs. It **missed** its last mark, while a build shared its cores. |
| The liars | 60113 | No breach. It missed our own two marks: 99.6% were paid, and 98% within 2 s. |
| The desk, the rotations, the lone notary, and the three upgrades of a running network | | Passed, but one run of the desk never ended, which is [bug 4561](bugs/4561-an-empty-slot-is-sought-everywhere.md). |

Five earlier runs had about one core, since other work took the rest. All failed on time, and none split an atomic payment or broke a check on balances, receipts or keys.

| Run | Seed | What failed |
|---|---|---|
| `run.py --standbys --tickets --horizon 5` | 60101 | The checker itself stalled for 130 s. Escrows were held too long, nodes came back late, and connectors lost eight universal hops beyond their bounds. `watch_complete` missed nine slots. We take those to be from one gap of 96 s in a watch, since it does not read the `missed` that a stream gives beyond the horizon. |
| `treachery`; `brink` | 60103; 60104 | 138 and 1,022 of `timely_unpaid`. We did not trace them. Those workloads passed on free cores. |
| The liars | 60112 | 25 of `timely_unpaid`. The 19 that we placed fell where an offer, which needs no notary, took 0.5 to 3 s at the median. |
| The liars | 60111 | One of those, and a verdict that was 34 s late. |

**A wrong alarm.** That late verdict was our workload's fault. It chose new liars for each fault, so three members of seven had lied, where the promise allows two *ever*.
The log skips the yeses of a member that has forged one, for 1,024 blocks. A race left two votes on each side and three uncounted, and was decided 1,024 blocks after one of the lies. We inferred that from the heights.

## The trials

They are scripts of their own, which are not in the tree.

| Trial | What it does |
|---|---|
| The desk | Release 4.2 takes orders of a dozen kinds, with fees, returns, cash and failures, and archives them. The network is upgraded, has a node or two killed in some runs, and has a ledger restored. At each stage, searches by ID, amount, party and date must equal the plain history, and exports and trial balances a replay of the entries. It runs with a folder, or with a store that is killed. |
| The rotations | Eight grants rotate their tokens throughout a backup, some 500 times after it. The ledger is restored while the wallet is killed, fails over, or runs on. No ended token may work, and the latest must. On ab6969eb it fails in four cases of five. |
| The lone notary | It is upgraded, and killed 20 times under load, and must start each time. With one bit wrong at any of five places in its log, it must not. |
| The liars | The same two of seven notaries lie, equivocate, censor, stutter, die or are cut off, in nine pairings, at the longest beat. There is no other committee, and a quarter of the receivers answer near the deadline or refuse. |

## Failures that were traced

- **`busy_only_for_the_busy` is older than credits.** It wants a wallet to hold 1,024 orders before it refuses a quiet customer, and [the wallet](../docs/wallet.md#waiting-and-refusing) now promises that only under 48 orders a second.
  In seed 60105, all 559 refusals came from one wallet in the seven seconds after its pause of 10 s, while notaries and two ledgers were down. For the last four it refused little but orders to those ledgers. So a stall can have orders refused, and not only delayed, as P92 has it. No money moved. The rule is unchanged, since we had none as strict to put in its place.
- **`never_back_unannounced`** found the guide's reason at `/readyz` of five empty replicas, and not in their logs. The one that we read had just logged that its peers were silent, and it repeats that line only now and then. The check kills it a second later. Nothing was served. So this check can fail on a slow machine, and is unchanged.
- **`choices_kept`** did not know that [a theft of the wallet's key](../docs/guides/keys.md#after-a-theft) suspends automatic acceptance. It now excuses only reads after such a theft.
- **Ten of `timely_unpaid` in `race`,** seed 5551 on starved cores, are [bug 4040](bugs/4040-a-starved-network-is-late-with-refunds.md). All were sent in one stall of 4 s, with 325 to 862 ms left, while their wallets were up to 0.9 to 2.5 s behind their own ledgers. The record has no notary's side.

## Changed tests, as a second reader found them

| Change | Finding |
|---|---|
| The audit's allowance for two drivers' clocks | Right. The last hop, and any run with one driver, are as exact as before. |
| The windows of `stalls` and `laggards` | Right. The old `stalls` needed payments of under 47 ms to meet a mark of a second, and the cut is just that second. For `laggards` this is by reasoning alone. A relapse in a window's last second is no longer seen. |
| The reminder of a batch that only the log decided | As strict. The carrier must now send a genuine certificate. |
| `TestAnExportReadsOnlyItsPeriod` | **Weaker.** An export may read as far as the next sheet of balances. |
| Two tests of a connector's saved limits | Right. But no test now has a later listing at another wallet. |
| Seven limits that were raised to minutes | As strict about bugs that never end. They would not notice a slowdown. |
| `TestArchivesOutliveKillsOfNodesAndOfTheirStore` | As strict, but it failed on one core, and CI does not run it. |

Of five hangs and holes that were offered as limits, 2314 and 2422 were accepted, and have since been opened again. The pages of 2418, 2423 and 2793 say why those were not.

## Not covered

- `peak.py` and `ordeal.py` cannot be given a beat, and their load is too low for one. Only `outage` cut the power under a heavy load.
- No run had more than one machine, or came near the target's rate. Nothing here measures speed.
- `lab/check` has no notary that equivocates, so only the bench's own audit judged the liars.
- Promises 12, 14 and 15 have no outside check. `lab/life` and `examples/firm` played them, and their authors wrote the code too. The same holds for the undrained and half-finished upgrades, and for freezes, scopes and cash in promise 13.
- No key was broken in a store on purpose, so its next names were only read, and met only if a kill happened to break one.
- Nothing tried a stolen key's use, a waiver, a winding up, or a notary's backup.
