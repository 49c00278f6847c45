# Checking the promises from outside

The latest check is [that of eras, rows and reconciling](#eras-rows-and-reconciling). The rest of this page is in order of time.

[The first check](#the-first-check-at-ccfae1d) of [the promises](../lab/check/PROMISES.md) ended with eight kinds of fault that no outside check covered. We taught [lab/check](../lab/check/README.md)
most of kinds 3 to 6 and 8, and the commands `pay` and `verify` of kind 7. Then we ran the old and the new checks on new seeds.
**Promises were broken, and known bugs account for every breach that we traced.** No run split an atomic payment or failed `money_conserved`.

| Promise | What broke it | [Bug](bugs/README.md) |
|---|---|---|
| P3, P40, P50 | One silent cut to the outgoing ledger's leader, between two executions. A connector lost 4 payments, and **a standby** 5. | 4 |
| P9, P13, P19, P38, P69 | Notaries wiped in turn, each once `/readyz` answered. **604 escrows were still held, and atomic payments had not resumed, when the run ended** some two minutes later. | 27 |
| P13, P38 | A notary wiped after another was expelled never regained its seat. | 29 |
| P9, P39 | A leader's hung disk stopped its ledger for as long as it hung. | 21 |
| P9, P16, P19 | An order with no deadline, taken while the wallet's clock was ahead, got a deadline up to that far off, or no answer. | 39, 75 |
| P12, P38 | After its clock was ahead, a wallet refused payments as `ledger_slow`. | 90 |
| P41 | A notary that started on a full disk ran on. Wallets with Open Payments exited on one. | 88, 87 |
| P5, P13, P14, and many after them | A flipped bit in a lone replica's log. | 15 |
| P17, P30, P31, P34, P65 | 17 changes of a wallet's key. | 52 |
| P17; P30; P52; P34 | A refused order was taken again; a stream omitted an issue; abandoned waits; a bad bit in the webhooks' cursor. | 44; 50; 51; 62 |

The two in bold are worse than their bugs' pages say.

## The first check, at ccfae1d

Every run that was started, one at a time on 12 cores, with disks in memory. All scripts are in lab/check. operate.py and known.py are not in that commit. known.py is operate.py with some of the requests and faults behind the known bugs.

| Command | Seed | Paid, of orders | Result |
|---|---|---|---|
| `run.py` | 7001; 7002 | 8,052 of 11,898; 8,058 of 12,920 | Passed |
| `run.py --distance 30 --cheat` | 7003 | 7,418 of 12,998 | Passed |
| `run.py --flood 10000` | 7004 | 6,325 of 42,145 | Passed |
| `peak.py`, `meridian`, 2 million/h, 300 s, 467 nodes | 7005 | 151,601 of 176,192 | Passed. It excused 1,443 late escrows, and 2 universal losses beyond the bounds |
| `operate.py`; `--blackout` | 7101; 7102 | 5,032 of 7,278; 5,071 of 7,262 | Passed |
| `operate.py --distance 30`; `--lanes 2`; all three | 7103; 7104; 7105 | 4,603 of 6,790; 4,995 of 7,486; 4,444 of 6,952 | Passed |
| `operate.py --rate 150 --lanes 3` | 7107 | 9,508 of 16,717 | Passed |
| `operate.py --lanes 2 --only outage stolen replace vouch` | 7106 | 4,039 of 7,191 | **P17, P31, P65:** after 16 or more changes of a wallet's key, 455 payments were missing from histories. **P19, P65:** hasty changes cut a wallet off for up to 10 s; a timely accept was refunded, and 6 orders ended late |
| `known.py`, kills, cuts and lost disks | 7201 | | Not judged: a mistake in known.py, since mended |
| The same | 7202; 7209 | 3,892 of 5,483; 2,711 of 3,820 | **Three breaches, also in every run below. P17:** an order refused before its account is opened is taken when sent again. **P30:** an open stream omits an issue. **P52:** after abandoned waits a repeat is `busy` |
| The same, with keys and distance | 7211 | 4,773 of 7,519 | **P14:** a saved `auto-accept` is lost with the wallet's disk |
| `known.py --only leap` (a clock 1 h ahead for 1 s) | 7203 | 2,118 of 3,677 | **P12, P38:** one wallet refused every later payment to its customers as `ledger_slow`. One more breach was the checker's, since mended |
| `--only twin` (a paused connector wakes beside its successor) | 7204; 7210 | 2,573 of 3,407; 5,583 of 7,641 | Nothing more: 43 tries missed the known race |
| `--only full` (no file can be written) | 7205 | 2,756 of 3,656 | **P41:** wallets exited, 3 times |
| `--only churn` (17 changes of key) | 7206 | 2,970 of 3,911 | **P17, P30, P31, P34, P65:** 401 payments missing from histories; 42 accounts' books differ |
| `--only cursor` (a bit of webhooks.json) | 7207 | 2,594 of 3,376 | **P34:** 3,154 outcomes were never sent |
| `--only rot` (a bit of a lone replica's log) | 7208 | 2,652 of 3,574 | **P5, P13, P14:** 322 confirmed changes were lost in silence; then P2, P3, P6, P15, P16, P17, P29 and more fell |

No run split an atomic payment or failed `money_conserved`. Known bugs explain every breach but that of the hasty changes of key, which is new. **A pass of run.py or peak.py says little about the known bugs:** they met none.

**No outside check covers** P10, P11, P33, P35, P36, P46, P51, P53 to P55, P57 to P59, P61 to P63, P69, P72 or P73. P3, P7, P8, P39, P40 and P48 are checked only with seconds of slack, and so miss the known bugs at their edges.

**What lab/check must learn,** gravest first:

1. **Hostile members with real keys.** A wallet that pays itself through a connector, claims at the last instant, and parks dust before a restart. A ledger that publishes long bounds or makes up escrows. A member that passes on a dial or replays old entries. A connector with decoy prices, or false `Progress` (P3, P21, P33, P51, P53, P55, P61).
2. **Notaries that lie inside their committee's log,** with a backlog or a restart: hidden and late locks, withheld blocks, false skips (P8, P45, P46).
3. **Faults aimed at a connector's claim:** one silent cut to a leader on an idle or starved connector; a failover during an outage, with commits at their bound; a power cut that sends no reset, under a standby; a woken twin at the right instant (P3, P40, P48, P50).
4. **Membership changes together with lost disks:** a notary expelled and another wiped; notaries wiped in turn as soon as `/readyz` says so; a replaced replica whose old machine lives on; a ledger known only from peers (P13, P14, P47, P69).
5. **More disk faults:** hung; full on a replica or notary; damage on a lone replica's store, or on every replica (P14, P39, P41, P42).
6. **Clocks wrong by hours or years,** one after another, and orders with no deadline of their own (P9, P16, P43).
7. **Open Payments, the commands for people and the console,** with lost answers, old disks and a false directory (P28, P35 to P37, P63, P72).
8. **Overload with faults:** a blackout or a cut at several times what the machine can carry (P7, P30, P60).

## Every run

All were on the program of c5fd3e7, which is that of ccfae1d, unless the row says otherwise. They had four cores, often two or three runs at once, and disks in memory.
known.py, ordeal.py and peak.py build it with an offset in Go's `time.Now`. ordeal.py grew between the runs, and the rows say where that mattered.

| Command | Seed | Paid, of orders | Result |
|---|---|---|---|
| The first four commands below | 9101 to 9104 | | Did not start: we had copied the scripts without relay.proto. |
| `run.py` | 9101 | 7,755 of 12,234 | Passed |
| `operate.py --blackout --lanes 2` | 9102 | 4,611 of 7,315 | Passed |
| `known.py --seconds 60` | 9103 | 3,706 of 5,442 | **Failed** 21 checks: bugs 15, 44, 50, 51 and 62. D lost 264 changes. We read one example of each kind of breach, and did not trace the rest. |
| `run.py --distance 30 --cheat` | 9104 | 6,714 of 12,589 | Passed |
| `run.py --flood 10000` | 9105 | 7,069 of 42,018 | Passed |
| `known.py --seconds 50 --distance 30 --only twin kill pause hold empty` | 9106 | 3,152 of 4,555 | **Failed:** bugs 44, 50 and 51 |
| `peak.py` | 9107 | 16,655 of 24,404 | Passed |
| `known.py --seconds 40 --rate 30 --only churn full empty` | 9108 | 1,851 of 2,423 | **Failed:** bugs 44, 50, 51, 52 and 87 |

The rest are of `ordeal.py`.

| `--only` | Seed | `--rate`, `--seconds` | Paid, of orders | Result |
|---|---|---|---|---|
| `hung sluggish failing full` | 9201 | 15, 30 | 1,390 of 1,796 | **Failed** `ledgers_fail_over` and `nothing_stranded`: bug 21 |
| `behind unset` | 9202 | 20, 70 | 2,891 of 3,920 | Passed |
| `ahead:ledger ahead:notary` | 9203 | 20, 70 | 3,157 of 3,847 | Passed |
| `aim` | 9204 | 0, 170 | 2,323 of 2,325 | **Failed** `claims_survive_aimed_faults` and `standby_claims`: bug 4, under a standby. Its faults came up to 0.2 s later than they now do. |
| `in_turn ghost hung:connector hung:wallet full:wallet full:connector failing:wallet` | 9205 | 20, 70 | 2,135 of 4,031 | **Failed** `ready_means_caught_up` and 7 more: bug 27 |
| `full failing hung:notary dark damaged` | 9206 | 20, 70 | 3,185 of 3,942 | Passed |
| `aim who=standby out=apart into=none` | 9207 | 0, 45 | 699 of 702 | **Failed** as 9204 |
| The same, with bug 4's trial fix of node/path.go | 9207 | 0, 95 | 1,516 of 1,516 | Passed. The claims came within 1.6 s of the deadline. |
| `ahead:wallet ahead:connector` | 9208 | 15, 60 | 1,625 of 3,085 | **Failed** `deadline_by_default`, `every_payment_ends`, `ledgers_fail_over` and `recovers`: bugs 39, 75 and 90 |
| `closure` | 9209 | 20, 60 | 2,111 of 2,796 | Passed, but we had left the clock of `relay pay` behind, so most of its orders were refused. |
| `closure`, edited to suspend for 2 days each time, with `retention = '24h'` | 9210 | 15, 160 | 4,545 of 5,910 | **Failed** `settled_by_proof`, on 1,623 certificates. Retention is documented to drop such certificates, so this edit was not kept. Each of 10,881 entries of history still matched its event. |
| `in_turn:ledger ghost dark:notary hung:notary hung:connector hung:wallet full:wallet full:connector failing:wallet` | 9211 | 20, 70 | 2,974 of 4,048 | Passed |
| `closure empty old kill` | 9212 | 20, 100 | 4,530 of 6,205 | Passed |
| `aim` | 9213 | 0, 200 | 2,733 of 2,737 | **Failed** `claims_survive_aimed_faults`, `connectors_whole` and `standby_claims`: bug 4 |
| `ghost expel` | 9214 | 20, 40 | 1,864 of 2,700 | **Failed** `ready_means_caught_up`: bug 27. The wiped notary had not sat with the leaver, which we then mended. |
| `behind unset ahead:ledger ahead:notary dark full failing sluggish cut mute partial old empty kill pause term` | 9215 | 20, 100 | 4,450 of 5,836 | Passed |
| `aim who=standby out=dark into=none` | 9216 | 0, 45 | 702 of 702 | Passed. Claims came up to 4.9 s after the deadline (bug 8), of the 9.7 s that they had. |
| `aim who=standby out=none into=apart lag=0` | 9217 | 0, 45 | 702 of 702 | Passed |
| `squeeze cut partial kill dark`, with `--blackout` | 9218 | 200, 50 | 5,401 of 21,515 | **Failed** `ledgers_fail_over`, mostly with no fault. P39 is not promised of a starved machine, so that new check now leaves `squeeze` out. |
| `ghost expel` | 9219 | 20, 30 | 3,190 of 4,342 | **Failed** `recovers` and `ready_means_caught_up`: bugs 29 and 27 |
| `squeeze kill empty old dark pause rekey stolen term`, with `--lanes 2` | 9220 | 400, 40 | 3,906 of 26,007 | Passed |
| `aim who=ahead,behind,unset,misset,full out=none into=none` | 9221 | 0, 95 | 1,508 of 1,508 | Passed |
| `misset:ledger misset:notary misset:connector behind rekey stolen rekey-down empty` | 9222 | 20, 70 | 2,843 of 3,697 | Passed |
| `misset:notary ahead:notary misset:wallet kill:notary` | 9223 | 15, 60 | 2,184 of 3,009 | **Failed** `deadline_by_default`, `nothing_stranded`, `every_payment_ends` and `books_agree`: bug 39 |
| `full:notary full:ledger sluggish:connector` | 9224 | 20, 60 | 3,148 of 3,805 | **Failed** `stops_on_a_bad_disk`: bug 88 |
| `relapse` | 9225 | 90, 150 | | Not judged: our script could not fill an empty disk. |
| The same, once that was mended | 9225 | 90, 150 | 14,080 of 19,116 | Passed |
| `closure damaged relapse` | 9226 | 20, 80 | 3,401 of 4,539 | Passed |

Each check of operate.py and ordeal.py catches the lies that every run now tells it. Of known.py's, three failed above, and `choices_kept` in the list's own run 7211.

## What a pass does not show

- `ghost`, `damaged` and `twin` did not meet bugs 13, 14 and 2, at which they are aimed. The likely reason for 14 is that the lone replica's log still reached back to its beginning.
- A wallet claims at once, some 2 s before its escrow expires, and a gap is longer than its bounds need. So `aim` misses bugs 8 and 9. It would take a receiver's wallet of our own.
- `squeeze` did not meet the late acceptances of bugs 64 and 65, since `receiver_decides` allows 2 s.
- Under load every connector has a standby, which hides a claim that the connector misses. Only `aim` takes it away.
- Nothing yet tries Open Payments, the console, damage on every replica, a ledger known only from peers, or hostile members and notaries (kinds 1 and 2).

## After the fixes

We repeated the runs that had failed, here and in the list, and added new seeds. Fixes were still landing, so each row has its commit.
**No run split an atomic payment, failed `money_conserved`, lost a confirmed change, or cost a connector money.** These breaches remain:

| Promise | What broke it | [Bug](bugs/README.md) |
|---|---|---|
| P17, P30, P31, P34, P65 | 16 or more changes of a wallet's key. | 52 |
| P19 | An order taken while its wallet's clock was ahead got no answer. | 75 |
| P52 | *The second batch.* A wallet that is short of CPU tells one customer `busy` because another's batch is open under the provider's token, even while it answers in milliseconds. | 207, from bug 64's fix in 552fa1d. Fixed in 6c12d3e. |
| P52 | *Shed orders.* A starved wallet refuses a batch as `busy` after 0.5 s, whoever sent it. wallet.md says so and P60 allows a refusal, but the rule fails, and we left it as it is. | None yet. It is from bug 64's fix. |
| P25 | On a starved machine, an automatic receiver left two payments unanswered. | Probably 270 |
| P9, P39 | *The lone replica.* After a suspension of 3 hours it doubts its clock, which is right, and serves nobody. That lasts a sixtieth of the pause, or until it is restarted. | 205 and 206, from bug 92's fix. The run moves only the wall clock, which is 206, and we did not repeat it after 205 was fixed. |

The second batch also shows with one ledger and its wallet alone. Two customers sent one order each at a time, with three busy loops on the wallet's processor and the priority that `relay up` gives it.
At 552fa1d, 21 of 120 were `busy`, and the slowest call took 14 ms. None was at its parent, or without the loops, or at ordinary priority, or at 54246f0.

Two to five runs shared five cores, with disks in memory. `PLAIN` stands for `kill pause hold mute deaf reset hidden old empty`.
The list does not give the whole commands of seeds 7202 to 7211, so their lengths, and the faults of 7202, 7209 and 7211, are our reading of it. Seed 9210 needed an edit that was not kept, and was not repeated. Nor was 7201, which was never judged.

| Command | Seed | Commit | Paid, of orders | Result |
|---|---|---|---|---|
| `known.py --seconds 60` | 9103 | d6741c8 |  | Not judged: the lone replica now refuses a damaged log, and known.py took that for a crash. Mended. |
| `ordeal.py --rate 20 --seconds 70 --only in_turn ghost hung:connector hung:wallet full:wallet full:connector failing:wallet` | 9205 | 0f2db43 | 2,562 of 3,848 | Passed |
| `ordeal.py --rate 0 --seconds 170 --only aim` | 9204 | 0f2db43 | 2,320 of 2,320 | Passed |
| `operate.py --lanes 2 --only outage stolen replace vouch` | 7106 | 0f2db43 | 3,468 of 6,563 | **Failed** `told_the_truth` and `books_agree`: bug 52. All 49 missing payments came from a wallet that changed its key 16 times. |
| `ordeal.py --rate 15 --seconds 30 --only hung sluggish failing full` | 9201 | edf0dcc | 1,492 of 1,800 | Passed |
| `known.py --seconds 60` | 9103 | edf0dcc | 3,840 of 5,664 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only ahead:wallet ahead:connector` | 9208 | edf0dcc | 2,110 of 2,919 | Passed, but settling took 280 s, as in 9223. The record was not kept. |
| `ordeal.py --rate 20 --seconds 30 --only ghost expel` | 9219 | 6119ced | 1,561 of 2,315 | Passed |
| `run.py --distance 30 --cheat` | 11001 | 05a2a6b | 7,326 of 12,840 | Passed |
| `ordeal.py --rate 0 --seconds 45 --only aim who=standby out=apart into=none` | 9207 | 05a2a6b | 702 of 702 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only misset:notary ahead:notary misset:wallet kill:notary` | 9223 | 05a2a6b | 2,129 of 3,005 | Passed, but **two orders had no answer in 30 tries**: bug 75. No rule judges that. |
| `ordeal.py --rate 0 --seconds 200 --only aim` | 9213 | 05a2a6b | 2,732 of 2,732 | Passed |
| `ordeal.py --rate 20 --seconds 40 --only ghost expel` | 9214 | 7f451fa | 1,998 of 2,956 | Passed |
| `known.py --seconds 50 --distance 30 --only twin kill pause hold empty` | 9106 | 7f451fa | 2,905 of 4,609 | Passed |
| `known.py --seconds 40 --only rot` | 7208 | 552fa1d | 2,611 of 3,461 | Passed |
| `ordeal.py --rate 0 --seconds 200 --only aim` | 11002 | 552fa1d | 2,747 of 2,747 | Passed |
| `known.py --seconds 40 --only cursor` | 7207 | 552fa1d | 2,927 of 3,996 | **Failed** `busy_only_for_the_busy`, once: the second batch |
| `known.py --seconds 40 --only leap` | 7203 | 552fa1d | 2,883 of 4,266 | Passed |
| `known.py --seconds 40 --rate 30 --only churn full empty` | 9108 | 552fa1d | 1,676 of 2,303 | **Failed** 6 checks of history, streams, receipts and webhooks: bug 52 |
| `ordeal.py --rate 20 --seconds 60 --only full:notary full:ledger sluggish:connector` | 9224 | 552fa1d | 3,639 of 4,502 | **Failed** `busy_only_for_the_busy`, once: the second batch |
| `known.py --distance 30 --only PLAIN rekey stolen rekey-down` | 7211 | 552fa1d | 2,949 of 6,113 | **Failed** `busy_only_for_the_busy`, 13 times: the second batch. Also `nothing_stranded`, 3 times, and `consents_under_any_key`, 5 times: starved, see below. |
| `known.py --seconds 60 --only PLAIN` | 7202 | e4e4e4f | 2,524 of 3,866 | Passed |
| `known.py --seconds 40 --only churn` | 7206 | e4e4e4f | 2,691 of 3,631 | **Failed** 4 checks of history and webhooks: bug 52. Also `consents_under_any_key`, 3 times: starved, see below. |
| `known.py --seconds 40 --only full` | 7205 | e4e4e4f | 3,098 of 4,170 | Passed |
| `known.py --seconds 40 --only twin` | 7204 | e4e4e4f | 2,493 of 3,421 | Passed |
| `known.py --seconds 40 --only PLAIN` | 7209 | e4e4e4f | 2,977 of 4,271 | Passed |
| `known.py --only twin` | 7210 | e4e4e4f | 5,281 of 7,181 | Passed |
| `ordeal.py --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` | 9218 | e4e4e4f | 5,108 of 22,734 | **Failed** `busy_only_for_the_busy`, for 5,814 orders: the second batch. We read only the first. Of all 8,966 `busy` orders, 8,413 had its message. |
| `ordeal.py --rate 20 --seconds 70 --only closure damaged relapse empty old kill` | 11003 | e4e4e4f | 3,476 of 5,302 | **Failed** `recovers`, `nothing_stranded` and `ledgers_fail_over`: the lone replica |
| `known.py --distance 30 --only PLAIN rekey stolen rekey-down` | 7211 | e4e4e4f | 5,116 of 7,617 | Passed. This was the control for the run above, with fewer runs beside it. |
| `peak.py` | 11004 | e4e4e4f | 16,621 of 24,417 | **Failed** `busy_only_for_the_busy`, for 48 orders: the second batch |
| `ordeal.py --rate 20 --seconds 60 --only closure` | 9209 | e4e4e4f | 2,524 of 3,296 | Passed. Every closure was a kill, and none a suspension. |
| `known.py --seconds 60 --blackout` | 11005 | e4e4e4f | 3,223 of 4,978 | **Failed** 6 checks of history, streams, receipts and webhooks: bug 52. All 322 changed payments came from the wallet that had `churn`. |
| `known.py --seconds 60 --blackout --only PLAIN term rekey stolen rekey-down replace vouch drain outage leap twin full cursor rot` | 11007 | 78c67f5 | 3,374 of 5,531 | Passed |
| `run.py` | 11006 | 78c67f5 | 6,817 of 12,497 | Passed |
| `ordeal.py --rate 20 --seconds 70 --only closure damaged relapse empty old kill` | 11003 | 78c67f5 | 3,507 of 5,430 | **Failed** `recovers`, `nothing_stranded` and `ledgers_fail_over`: the lone replica. Also `busy_only_for_the_busy`, twice: the second batch |
| `ordeal.py --rate 20 --seconds 45 --only hung failing full relapse damaged dark in_turn ghost behind unset ahead:ledger ahead:notary misset:connector cut partial` | 11008 | 54246f0 | 2,533 of 3,347 | Passed |
| `operate.py --seconds 60 --blackout --lanes 2` | 11009 | 54246f0 | 2,889 of 6,353 | Passed |
| `peak.py` | 11004 | 50c3648 | 15,094 of 24,416 | **Failed** `busy_only_for_the_busy`, for 102 orders: shed orders. We read only the first. |
| `ordeal.py --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` | 9218 | 50c3648 | 4,677 of 24,714 | **Failed** `busy_only_for_the_busy`, for 1,026 orders: shed orders. We read only the first. Also `standing_consent`, twice: probably bug 270, not traced. |

**The starved runs.** In 7206 and the first 7211, five runs shared the cores, and messages broke their published bound for 63 and 93 s. No open bug explains these two breaches, and we have not proved their cause.

- Three atomic refunds came 5.0 to 5.5 s after their deadlines. Each time a notary was away, and a replica of that ledger had a fault just after the deadline.
- Eight hops seemed to be locked early, by the times in two ledgers' logs. We saw each incoming escrow well before its outgoing one, so a starved leader's time had probably lagged.

One more run, of `run.py --seed 1` on a crowded machine shortly before a4524d4 was merged, **failed** `early_only_with_consent` 14 times. All 14 escrows were dated within 50 ms of each other, and were first seen over 300 ms later.
So that ledger's time probably lagged while its leader was starved, as docs/ledger.md allows, and made them look earlier than their incoming hops. That is not proved.

## After the fixes up to bug 310

These ran on 4863716, side by side, on eight cores each. They leave out the changes of key that show [bug 52](bugs/052-history-rewritten.md), and the overload that shows bug 209.

| Command | Seed | Paid | Result |
|---|---|---|---|
| `run.py` | 12001 | 8,170 | Passed |
| `operate.py --blackout --lanes 2` | 12002 | 4,204 | Passed |
| `known.py --seconds 50 --only twin kill pause hold empty full cursor leap rot` | 12003 | 3,349 | Passed |
| `ordeal.py --rate 20 --seconds 60 --only in_turn ghost hung dark damaged behind kill empty` | 12004 | 2,818 | All 44 rules held. The script then crashed while deleting its folder, in which disks were still mounted. |

## After the fixes up to bug 440

We ran the checks again on new seeds, and added rules for secrets in logs, for strangers, and for one replica's full disk.
**No run split an atomic payment or failed `money_conserved`.** They found bugs [440](bugs/440-one-short-disk-stops-a-ledger.md), [453](bugs/453-starved-blackout.md), [454](bugs/454-starved-automatic-receiver.md) and [463](bugs/463-dearer-connector-for-good.md), and met bug 209 again.

Every run is below, in order. Up to two, and at first the small scripts too, shared the same three cores. Disks were in memory, except the benches'.
From seed 13103 on, operate.py, known.py and ordeal.py had the new rules. *Dearer route* and *One disk* are small scripts, which are not kept here, for the cases on the pages of bugs 463 and 440.

| Run | Code | Cores | Paid | Result |
|---|---|---|---|---|
| Bench of `blackout --seed 1` | ad940a1 | 8 | 68.38% of 111,112 | **Failed** `held_too_long` 60, `timely_unpaid` 1. Bug 453. |
| `known.py --seed 13101 --seconds 40 --only churn` | ad940a1 | 3 | 4,350 | Passed |
| Dearer route | ad940a1 | 3 |  | **Failed**. Bug 463. |
| One disk full | ad940a1 | 3 |  | **Failed**. Bug 440. |
| One disk nearly full | ad940a1 | 3 |  | **Failed**. Bug 440. |
| Dearer route, control | ad940a1 | 3 |  | Passed |
| Dearer route | ad940a1 | 3 |  | **Failed**. Bug 463. |
| One disk, control | ad940a1 | 3 |  | Passed |
| One disk nearly full | 05015f6 | 3 |  | Passed |
| One disk full | 05015f6 | 3 |  | Passed |
| One disk full, the leader's | ad940a1 | 3 |  | **Failed**. Bug 440. |
| `ordeal.py --seed 13102 --rate 20 --seconds 60 --only full` | ad940a1 | 3 | 1,504 | **Failed** `every_payment_ends` 111. A refund's void was refused for lack of space, as in bugs 440 and 443. One was traced. |
| Dearer route | 05015f6 | 3 |  | **Failed**. Bug 463. |
| `known.py --seed 13103 --seconds 60 --only leap twin full cursor rot` | ad940a1 | 3 | 3,588 | **Failed** `receiver_decides` 1. Two of a committee's four notaries had a clock 1 h ahead, in turn, during one payment. See below. |
| `run.py --seed 13104` | ad940a1 | 3 | 7,324 | Passed |
| Bench of `meridian --rate 6000000 --seconds 20 --seed 23` | ad940a1 | 4 | 23.19% of 33,501 | **Failed**. No breach. It missed only its marks for speed and for the share paid. |
| Bench of `meridian --rate 6000000 --seconds 20 --seed 13032` | ad940a1 | 4 | 23.55% of 33,501 | **Failed**. The same. |
| `ordeal.py --seed 13105 --rate 15 --seconds 40 --only full:ledger full:notary` | ad940a1 | 3 | 1,021 | **Failed** `every_payment_ends` 40, `one_full_disk_refuses_nothing` 199. Bugs 440 and 443. |
| `operate.py --seed 13112 --rate 40 --seconds 70 --blackout --lanes 2` | ad940a1 | 3 | 2,396 | Passed |
| `ordeal.py --seed 13106 --rate 0 --seconds 120 --only aim` | ad940a1 | 3 | 1,717 | Passed |
| `ordeal.py --seed 13107 --rate 15 --seconds 60 --only in_turn ghost hung dark damaged relapse` | ad940a1 | 3 | 2,036 | Passed |
| `known.py --seed 13113 --rate 30 --seconds 60 --only churn empty kill old` | ad940a1 | 3 | 2,054 | Passed |
| `ordeal.py --seed 13108 --rate 15 --seconds 80 --only closure damaged relapse empty old kill` | ad940a1 | 3 | 4,451 | **Failed**. Every rule held. The checker took a closure's jump of the clock for its own stall, which is mended. |
| `known.py --seed 13114 --rate 30 --seconds 50 --only twin` | ad940a1 | 3 | 2,761 | **Failed**. Every rule held, but the checker stalled for 10 s, because a build shared its cores. Seed 13125 has the same arguments. |
| Bench of `blackout --seed 13031` | ad940a1 | 8 | 64.94% of 111,112 | **Failed** `held_too_long` 2,669, `timely_unpaid` 1. Bug 453. |
| `known.py --seed 13115 --rate 30 --seconds 40 --only cursor rot full` | ad940a1 | 3 | 1,646 | Passed |
| `ordeal.py --seed 13109 --rate 15 --seconds 60 --only ahead behind unset misset` | bc9852d | 3 | 2,199 | Passed |
| `known.py --seed 13116 --rate 30 --seconds 70 --blackout` | bc9852d | 3 | 1,835 | Passed |
| `operate.py --seed 13117 --rate 30 --lanes 2 --only outage stolen replace vouch` | bc9852d | 3 | 2,384 | Passed |
| `ordeal.py --seed 13110 --rate 15 --seconds 30 --only ghost expel` | bc9852d | 3 | 1,211 | Passed |
| `known.py --seed 13118 --rate 30 --seconds 40 --only leap` | bc9852d | 3 | 1,627 | Passed |
| `ordeal.py --seed 13111 --rate 15 --seconds 60 --blackout --only sluggish failing cut mute partial old empty kill pause term` | bc9852d | 3 | 3,870 | Passed |
| `known.py --seed 13125 --rate 30 --seconds 50 --only twin` | bc9852d | 3 | 2,075 | Passed |
| `ordeal.py --seed 13121 --rate 200 --seconds 50 --blackout --only squeeze cut partial kill dark` | bc9852d | 2 | 3,310 | **Failed** `standing_consent` 5, `busy_only_for_the_busy` 1,128, `goes_round_a_cut` 1. Bugs 454 and 209; only the first `busy` was read. The detours were made in 1.5 s, but starved wallets then started nothing for 7 s. The checker also stalled for 7 s. |
| `peak.py --seed 13120` | bc9852d | 4 | 17,406 | Passed |
| `ordeal.py --seed 13124 --rate 25 --seconds 60 --only kill:ledger pause:ledger dark:ledger cut:ledger partial:ledger hung:ledger ahead:ledger kill:notary kill:wallet` | bc9852d | 3 | 2,635 | Passed |
| `known.py --seed 13134 --rate 30 --seconds 70 --blackout` | c851722 | 3 | 2,646 | Passed |
| `ordeal.py --seed 13108 --rate 15 --seconds 80 --only closure damaged relapse empty old kill` | c851722 | 3 | 4,206 | **Failed** `busy_only_for_the_busy` 1. Run again with the checker mended. A batch that came during a suspension was shed, as in bug 209. |
| `run.py --seed 13122 --distance 30 --cheat` | c851722 | 4 | 7,448 | Passed |
| `run.py --seed 13123 --flood 10000` | c851722 | 4 | 6,457 | Passed |
| `operate.py --seed 13135 --rate 30 --seconds 70 --lanes 3 --only old empty kill pause term drain outage` | c851722 | 3 | 1,684 | Passed |
| `ordeal.py --seed 13131 --rate 0 --seconds 120 --only aim` | c851722 | 3 | 1,717 | Passed |
| `known.py --seed 13136 --rate 30 --seconds 50 --only churn twin cursor rot full leap empty old` | c851722 | 3 | 2,205 | Passed |
| `ordeal.py --seed 13132 --rate 15 --seconds 60 --only in_turn ghost hung dark damaged relapse failing old` | c851722 | 3 | 2,346 | **Failed** `one_full_disk_refuses_nothing` 7. Bug 440: `relapse` had filled one replica's disk. |
| `known.py --seed 13137 --rate 30 --seconds 50 --distance 30 --only twin kill pause hold empty old rekey stolen` | c851722 | 3 | 2,129 | Passed |
| `ordeal.py --seed 13133 --rate 15 --seconds 60 --only ahead behind unset misset old:wallet empty:wallet` | c851722 | 3 | 2,196 | Passed |
| `ordeal.py --seed 13141 --rate 200 --seconds 40 --blackout --only squeeze kill` | 4277602 | 3 | 4,051 | **Failed** `standing_consent` 3, `busy_only_for_the_busy` 469. Bugs 454 and 209. One universal loss was excused, since the blackout kept its ledger away until after the expiry. |
| `known.py --seed 13142 --rate 40 --seconds 70 --blackout` | 4277602 | 3 | 2,966 | Passed |
| Bench of `blackout --seed 1` | 4277602 | 8 | 67.28% of 111,112 | **Failed** `held_too_long` 62, `timely_unpaid` 3. Bug 453. |
| `operate.py --seed 13143 --rate 40 --seconds 60 --lanes 2 --only rekey stolen rekey-down replace vouch empty` | 4277602 | 3 | 2,212 | Passed |
| `ordeal.py --seed 13144 --rate 20 --seconds 60 --only closure` | 4277602 | 3 | 2,145 | Passed |
| `run.py --seed 13145 --seconds 60` | 4277602 | 3 | 4,793 | Passed |
| Dearer route | a5441b0 | 3 |  | **Failed**. Bug 463, whose fix came later. |
| One disk full | a5441b0 | 3 |  | Passed. But it refused everything for some 30 s, until a write failed. The script judges only the last 10 s. |
| One disk nearly full | a5441b0 | 3 |  | **Failed**. Bug 440. |
| One disk full, the leader's | a5441b0 | 3 |  | **Failed**. Bug 440. |
| `known.py --seed 13150 --rate 40 --seconds 50 --blackout` | a5441b0 | 3 | 3,180 | Passed |
| One disk full | 81d4b05 | 3 |  | Passed. Bug 440 is fixed from here on. |
| One disk full, the leader's | 81d4b05 | 3 |  | Passed |
| One disk nearly full | 81d4b05 | 3 |  | Passed |
| One disk nearly full, the leader's | 81d4b05 | 3 |  | Passed |
| `ordeal.py --seed 13105 --rate 15 --seconds 40 --only full:ledger full:notary` | 81d4b05 | 3 | 1,780 | **Failed** `one_full_disk_refuses_nothing` 12, `stops_on_a_bad_disk` 1. Both were mistakes in the new rules. `DEBUG` lines had pushed the error out of the excerpt of the log, and the refusals came within 3 s of a second replica's having been full. |
| `ordeal.py --seed 13105 --rate 15 --seconds 40 --only full:ledger full:notary` | 81d4b05 | 3 | 1,686 | Passed. With those two mended. |

**Two rules changed after they had failed,** and someone who had written neither change checked both.

- `receiver_decides` now excuses a refund if more than f of the committee had a clock far ahead. Such a notary signs that a deadline has passed when it has not, so we count it among the f that may lie.
  The list of promises does not say that in words. The record of seed 13103 passed with this change. It was then narrowed to clocks that went wrong within 2 s of the acceptance or before it; that record had not been kept, and was not judged again.
- `one_full_disk_refuses_nothing` now allows a ledger 10 s to resume after a second replica's fault. With seed 13105 it still fails on ad940a1, 132 times, and passes on 81d4b05.

## After the fixes up to bug 503

These ran on a49a756, one at a time on four cores, with disks in memory. Only bug 521's fix came later. They leave out the overload that shows bugs 209, 453 and 454.

| Command | Seed | Paid | Result |
|---|---|---|---|
| `known.py --rate 40 --seconds 60 --blackout --lanes 2` | 14001 | 2,883 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only in_turn ghost hung full dark damaged relapse ahead behind kill pause cut empty old` | 14002 | 2,191 | Passed |
| `run.py --distance 30 --cheat` | 14003 | 6,698 | Passed |
| `ordeal.py --rate 0 --seconds 120 --only aim` | 14004 | 1,717 | Passed |
| `operate.py --rate 40 --seconds 60 --lanes 2` | 14005 | 2,273 | Passed |

## Every promise, at 7ff0a5e

A tester who had written none of the code checked all 73, with lab/check and with checkers of their own for what it does not judge. Those are not in the tree, and were not tried against planted lies.
**No run split an atomic payment, failed to conserve money or lost a confirmed commit.** The runs had three cores, often shared, and disks in memory.

| Promises | Result |
|---|---|
| P11 | Broken, by bug 420 |
| P12, P17, P38, P39 | Broken, by bugs 312, 438, 457 and 520 |
| P33, P55 | Broken, by bug 630, which was new |
| P52 | Broken, by bug 209 |
| P9, P14, P25, P30, P31, P34, P35, P51, P54, P57, P64 | Held in the runs, but the test of a bug that was then open failed |
| The other 54 | Held, some of them checked only in part |

Not tried were notaries that collude inside their log, that a fork raises the alarm, a 503 from `/healthz`, retention, and hundreds of hostile members.

| Command | Seed | Paid | Result |
|---|---|---|---|
| `run.py --seconds 60 --rate 80 --distance 30 --cheat` | 5001 | 3,609 | Passed |
| `operate.py --rate 40 --seconds 60 --lanes 2 --blackout` | 5002 | 2,369 | Passed |
| `known.py --rate 30 --seconds 60 --only churn twin cursor rot full leap empty old` | 5003 | 2,447 | Passed |
| `ordeal.py --rate 0 --seconds 120 --only aim` | 5004 | 1,722 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only in_turn ghost expel` | 5005 | 2,308 | Every rule held. The script then crashed while deleting a folder with a mounted disk (as with seed 12004). |
| `ordeal.py --rate 15 --seconds 60 --only hung sluggish failing full damaged relapse dark` | 5006 | 2,379 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only ahead behind unset misset old:wallet empty:wallet` | 5007 | 2,423 | Passed |
| `ordeal.py --rate 200 --seconds 40 --blackout --only squeeze cut partial kill dark` | 5008 | 5,093 | **Failed** `busy_only_for_the_busy`, 93 orders. Bug 209; only the first was read. |
| `ordeal.py --rate 15 --seconds 60 --only closure damaged relapse empty old kill` | 5009 | 2,518 | Passed |
| `run.py --seconds 50 --rate 60 --flood 10000` | 5010 | 2,892 | Passed |
| `known.py --rate 30 --seconds 70 --blackout --lanes 2` | 5011 | 1,836 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only cut mute partial old empty kill pause term rekey stolen replace` | 5012 | 2,358 | Passed |
| `operate.py --rate 30 --seconds 60 --lanes 3 --distance 30 --only outage stolen replace vouch reprice drain empty` | 5013 | 1,644 | **Failed** `refunds_are_prompt`, 2 escrows on one ledger, 2.05 and 2.2 s. A member had been killed, and eight notaries were founding some ten committees after `--stolen`, on 3 cores with 29 other nodes. P45 assumes a CPU each, so this is probably outside it. Not proved, not rerun. |
| `ordeal.py --rate 15 --seconds 70 --only ahead:ledger behind:ledger misset:ledger dark hung:ledger rekey:wallet empty:wallet` | 5014 | 2,672 | Passed |
| `ordeal.py --rate 10 --seconds 100 --only aim` | 5015 | 3,721 | Passed |
| `ordeal.py --rate 200 --seconds 40 --blackout --only squeeze kill` | 5016 | 3,432 | **Failed** `busy_only_for_the_busy`, 382 orders (bug 209; only the first read), and `every_payment_ends`, once: final 6 s after its refund, where 5 s are allowed, with 37 nodes on one core. Like bug 453; not traced. |
| `known.py --rate 30 --seconds 60 --distance 30 --lanes 2 --only twin rekey stolen rekey-down empty old pause kill` | 5017 | 2,052 | Passed |
| `ordeal.py --rate 20 --seconds 70 --only in_turn:notary full ahead:notary dark sluggish partial` | 5018 | 3,434 | Passed |
| Bench of `liars` | 5111 | | Passed |
| Bench of `flood`, on eight cores | 5114 | | Passed |

Two things were seen once by the tester's own scripts, and not explained. A connector lost a universal payment and served no more; its logs were lost, and another network had probably taken its port, as one did in a later run. That did not recur in 54 tries.
And a reload of a file with a false entry exited with 0, and changed nothing. That did not recur in some 30.

### The workloads, and the review's own tests

Each workload ran once at 7ff0a5e on a new seed, with the audit, on eight cores of a busy machine, and so at a fraction of its rate. **None had a breach.**

| Workload | Seed | Payments an hour, and seconds | Result |
|---|---|---|---|
| `tiny` | 15001 | 72,000, 30 | Passed |
| `universal` | 15002 | 300,000, 40 | Passed |
| `race` | 15003 | 300,000, 40 | Passed |
| `slow-ledger` | 15004 | 300,000, 60 | Passed |
| `grief` | 15005 | 300,000, 60 | Passed |
| `chaos` | 15006 | 300,000, 150 | Passed |
| `corridor` | 15007 | 4 million, 20 | Passed |
| `world` | 15008 | 300,000, 30 | **Failed** a mark for speed: 96.5% within 1,337 ms, where it asks for 99%. That is [a cost of the fixes](cost-of-the-fixes.md). |
| `inflight` | 15009 | 300,000, 90 | Passed |

The tests that the opening review named for bugs 1 to 116 all ran and passed at that commit, in the form that the tree has them.

## While the fixes up to bug 712 were landing

These ran one at a time on three cores of a busy machine, with disks in memory. No code of the nodes changed after 3a6fb05. They leave out overload.

| Command | Seed | Code | Paid | Result |
|---|---|---|---|---|
| `ordeal.py --rate 15 --seconds 60 --only in_turn ghost hung full dark damaged relapse ahead behind kill pause cut empty old` | 15101 | a748407 | 2,587 | **Failed** `stops_on_a_bad_disk` 1. Bug 715. |
| `operate.py --rate 40 --seconds 60 --lanes 2 --only outage stolen replace rekey vouch drain empty` | 15102 | 544bb58 | 2,431 | **Failed** `streams_complete` 231. One ledger's stream never got past a vouch, as in bug 666. |
| The same, once bug 666 was fixed | 15102 | e012318 | 2,124 | Passed |
| `known.py --rate 30 --seconds 60 --blackout --lanes 2` | 15103 | e012318 | 3,030 | Passed |
| `ordeal.py --rate 0 --seconds 120 --only aim` | 15104 | 3a6fb05 | 1,717 | Passed |
| `run.py --seconds 60 --rate 80 --distance 30 --cheat` | 15105 | 712c558 | 3,825 | **Failed** `commits_kept` 1. See below. |

**The checker changed after that last failure.** One follower's export lacked only its ledger's last change. That was a customer's choice, which the checker had sent 0.13 s before it stopped its customers and began to export, and had not been answered.
An export is a replica's own state, so a follower may be that far behind. The checker now waits again for the replicas to be level before it exports, and compares them as before. We did not see that follower catch up, since the run had ended.

Testers of the fixes left these leads, which nobody has traced unless they say so. The first three also show at 7ff0a5e.

- With both of its ledgers restored under load, an atomic payment is sometimes `paid` to its sender, while its receiver has nothing and the connector seems to keep the money. It is probably what the restore lost. It showed in 2 runs of 3.
  *Traced:* without repeats it is what the restore lost ([bug 792](bugs/792-held-in-one-backup-only.md)). With repeats it was bugs [790](bugs/790-slot-voided-after-a-restore.md) and [791](bugs/791-repeat-settled-by-a-lost-verdict.md).
- Some 2 s after a wallet that had lost its disk was ready, the tokens of Open Payments grants that had already paid got 401. *Traced:* that is [bug 774](bugs/774-open-payments-state-lost-with-the-disk.md).
- With 16,000 orders, 40 ms of distance and a restart of the sender's wallet, some 2,200 ended as `stalled` by an honest connector. The tester's proxy was not ruled out. It did not recur in two runs, and may have been [bug 800](bugs/800-batch-to-a-distant-lone-replica.md).
- Two more histories of key commands end with a replica's lost key listed, probably as in [bug 713](bugs/713-reload-forgets-the-other-entry.md). 7ff0a5e ends one of them clean: from one copy, replace A.0 and change the operator's key; from the other, replace A.0 and change A.1.
  *Traced for that history:* it is [bug 750](bugs/750-two-replacements-list-the-lost-key.md) if the changes are revocations, and now lists the successor. If they are routine, and the command is shown no entry from before the copies parted,
  nothing says which node was replaced: it lists the lost key and warns, as 7ff0a5e did in our runs. The other history was not recorded.
- A page of the directory is confirmed even if its entries were refused (bug 470). One attempt to delay a revocation that way failed.

## Every promise, at 797571f

A tester who had written none of the code ran lab/check on new seeds, and scripts of their own for what earlier checks had tried least: retention, Open Payments under faults, an upgrade under load, `/healthz`, and the alarm of a fork.
Those scripts are not in the tree, and were not tried against planted lies. **No run split an atomic payment, failed to conserve money or lost a ledger's confirmed commit.**
Most runs shared three cores with one or two others, and disks were in memory. *Held* means only that these runs showed no breach.

| Promises | Result |
|---|---|
| P13, P14, P36 | **Broken.** A wallet's old disk brings back a withdrawn Open Payments key, reopens a completed bill, lets a bill be overpaid, and loses confirmed bills. 7ff0a5e does the same. The guide admitted it, but no bug was on file. They are now bugs 770 to 773. |
| P12, P38, P39 | **Broken,** by bugs 312, 438 and 457 |
| P25, P52 | **Broken** under overload, by bugs 454 and 209 |
| P19 | **Broken** under overload, by up to 0.2 s, probably as in bug 453. Held otherwise. |
| P8, P45, P51 | Held with lab/check and with lying notaries. **In doubt** when seated notaries flood: seed 16053 |
| P1, P2, P4 to P7, P15 to P18, P20 to P24, P26 to P29, P32, P37, P40, P42, P44, P48, P50, P56, P60, P62, P65, P68 to P70, P72 | Held |
| P3, P9, P30, P31, P33 to P35, P41, P43, P49, P64 | Held in the runs, which did not have the triggers of the open bugs against them |
| P10, P11, P46, P47, P53, P54, P57, P61, P63, P66, P67, P71, P73 | Held, but tried only in part: see below |
| P55, P58, P59 | Not tried |

P10 had 2,000 payments in flight, and not 50,000. P11 and P57 had `grief` alone, and P46, P53 and P54 only the benches' liars and floods. P61 had strangers, P63 a keeper that gives a known name away, P66 and P67 operate.py's steps, and P71 later formats.
P73 had `examples/run`, and not the demo, the tests or the simulator. P33 was judged only for blame, in seeds 16021, 16061 to 16064, 16091 and 16092. P47 was not tried with a retired committee.
The open bugs' own tests were not run, and nor was a restore of a ledger from a backup. Only `peak.py` lost unsynced writes.

| Command | Seed | Paid | Result |
|---|---|---|---|
| `operate.py --rate 40 --seconds 60 --lanes 2 --blackout` | 16001 | 2,242 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only in_turn ghost expel full damaged relapse` | 16002 | 2,307 | Passed |
| `known.py --rate 30 --seconds 60 --only churn twin cursor rot full leap empty old` | 16003 | 2,937 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only ahead behind unset misset old:wallet empty:wallet` | 16004 | 2,196 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only closure damaged relapse empty old kill` | 16005 | 3,026 | Passed. It excused 2 universal losses beyond the bounds. |
| `ordeal.py --rate 0 --seconds 100 --only aim` | 16006 | 1,521 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only hung sluggish failing dark cut mute partial` | 16007 | 2,888 | Passed |
| `operate.py --rate 30 --seconds 60 --lanes 3 --only outage stolen replace vouch reprice drain empty` | 16008 | 1,358 | Passed |
| `known.py --rate 30 --seconds 60 --blackout --lanes 2` | 16009 | 1,439 | Passed |
| `ordeal.py --rate 15 --seconds 60 --only in_turn:notary empty:notary old:notary kill:notary dark:notary pause:notary` | 16010 | 2,404 | Passed |
| `ordeal.py --rate 15 --seconds 60 --blackout --only full:notary failing:notary relapse:notary ahead:ledger misset:ledger vouch empty:wallet old:wallet old:connector` | 16011 | 2,867 | Passed |
| `ordeal.py --rate 200 --seconds 40 --blackout --only squeeze cut partial kill dark` | 16012 | 3,936 | **Failed** `busy_only_for_the_busy` 688, all "the wallet is overloaded" (bug 209); `standing_consent` 3 (bug 454); `every_payment_ends` 4. Those four ended 5.0 to 5.2 s after their refunds, just after their ledger's leader lost power, with 37 nodes on one core. |
| `run.py --seconds 70 --distance 30 --cheat` | 16021 | 5,620 | **Failed** `every_payment_ends` 2. See below. |
| `run.py --seconds 70 --flood 10000` | 16022 | 5,999 | Passed |
| `peak.py` | 16023 | 16,091 | Passed |
| As 16008, with `--distance 30` | 16024 | 1,930 | Passed |
| *Upgrade:* `operate.py --rate 30 --seconds 60 --lanes 2 --blackout --only term kill pause hold old empty rekey stolen reprice drain`. Each node ran 7ff0a5e until its first restart. | 16031 | 1,891 | Passed |
| `ordeal.py --rate 15 --seconds 80 --only closure kill empty:wallet empty:ledger`, with a `retention` of 24 h | 16032 | 3,040 | Passed. It excused 1 universal loss beyond the bounds. It probably wrote too little to prune anything. |
| `run.py --rate 50 --seconds 70`, with over half of the faults drawn as corrupt disks | 16033 | 3,380 | Passed |
| *Upgrade,* with `--rate 20 --seconds 60 --lanes 2 --only vouch replace empty old kill rekey-down outage` | 16034 | 1,007 | Passed |
| As 16033, with `--rate 25 --seconds 60` | 16035 | 1,470 | Passed |
| *Open Payments under load,* 20 s of kills and pauses | 16041 | | Not judged: our script misread a page of history. |
| The same, mended, for 40 s | 16041 | 310 | Passed: limits, repeats, bills, and rotated and revoked tokens |
| The same for 60 s, with the sender's wallet on old and empty disks; on old ones | 16042; 16046 | 593; 730 | Passed. Grants that the disk lacked were allowed to be gone. |
| *Retention:* 1,227 answers about 240 orders, read again 3 days later, after pruning, and after each wallet and a replica were wiped | 16043 | 130 | Passed. None changed, though 104 of 168 certificates were dropped. |
| *Operating:* bad reloads, formats, health, the console, `max_hold`, `relay pay` and `relay up` killed, a fork | 16044 | | **Failed** 4 checks, by one mistake of ours. The false entry kept its serial, so the node ignored it, as protocol.md says, and took the rest of the reload. Two more checks were void. |
| The same, mended | 16045 | | Passed |
| Bench of `world-seven`, 150,000 an hour, 40 s, on eight cores | 16051 | 1,667 | Passed |
| Bench of `grief` | 16052 | | Not run: we called the wrong generator. |
| Bench of `flood-seated`, 300,000 an hour, on eight cores | 16053 | 96.66% of 17,850 | **Failed** `refund_late` 58, and four marks for speed. See below. |
| Bench of `inflight`, 300,000 an hour, 90 s, on eight cores | 16054 | 7,500 | Passed |
| Bench of `grief`, 100,000 an hour, 60 s | 16056 | 77.67% of 2,190 | Passed |
| *Blame:* a middle ledger is cut off for 2 s, five times in each run | 16061 to 16064 | 0 | No order was `stalled` by a connector. |
| *Old disk:* a withdrawn key, a completed bill and a later bill | 16071, 16075; 16074 at 7ff0a5e | | **Failed** on all three, each time |
| The same, with an empty disk | 16073 | | **Failed:** the bill is gone. |
| *Old disk:* a bill with two offers under way | 16076, 16078; 16079 at 7ff0a5e | | **Failed** each time: the bill was paid twice. |
| Both, with the disk kept | 16072, 16077 | | Passed |
| The faults of bugs 312, 438 and 457 | 16081 | | **Failed:** each stopped the ledger for the 13 s that we waited. With one replica down and no more, it served. |
| 16,000 orders, 40 ms of distance and a restart of the sender's wallet, in each mode | 16091; 16092 | 11,450; 9,009 | None was `stalled`, so that lead did not recur. In 16092 all the others were turned away as `busy`; in 16091 we did not count them. |
| `examples/run` | | | Passed |

**Seed 16021.** Two universal orders ended 5.3 and 5.9 s after their refunds, where the rule allows 5 s. Each receiver's ledger had no majority throughout, and since bug 520's fix the wallet waits for it.
That was [bug 760](bugs/760-pending-after-its-refund.md): the wait is now shorter, and the rule is unchanged. In the same run one honest connector was named as `stalled` while its incoming ledger was cut off.
That is probably because the run's cheat, which bypasses the proxy, stayed in touch with that ledger. It did not recur in 20 cuts with no cheat.

**Seed 16053.** The five late refunds that the report shows took 2.3 to 2.9 s, as two seated notaries began to flood. Some 470 processes shared eight cores, and P45 assumes a CPU for each notary.
So this is probably bug 414. It was not proved, rerun, or compared with an earlier release.

**The fork** was made outside the assumptions: all four notaries went back to a copy and lived on, and one then got its disk of the first branch. Others raised the alarm, and the guide's steps mended it.
But in both runs that member did not halt in the committee, as notary.md says it does. It exited with "the log's engine stopped". Started again, it showed the fork. That was [bug 731](bugs/731-fork-stops-the-process.md).

### The review's own tests, as it wrote them

The opening review's test files were also laid over 797571f unchanged, one bug at a time. Those of 108 bugs passed. The other eight pass only as the tree has ported them, for these reasons.

| Bug | What the original does now | Why, and what the port changed |
|---|---|---|
| 1 | The connector refuses its bait, in the control too. | It offers the gap that bug 9 showed to be too short. The port offers the published one. |
| 9, 16 | It does not build. | Later tests use helpers that were added to its file. |
| 25 | It does not build, since the test has moved. With that clash removed, the thief's own claim is late, in the control too. | It reads 600 configurations after the bait is set. The port reads them first. |
| 48 | It never gets its 10,000 payments. | It had a restart accept offers by a later default, which was bug 395. The port marks them as never asked. |
| 79 | It is told of no payment, in the control too. | The ledger that it plays does not answer for the wallet's records, which bug 52's fix added. |
| 80 | It waits for a `Lock` that is never sent, in the control too. | A woken process now sends none for its first order. The port pays once before, and keeps the old sequence as a third case. |
| 113 | Nobody gets a seat, in the control too. | Its notaries have no roll call and never sync, and a founding now needs both. |

## While the fixes up to bug 814 were landing

Each fix was given to a tester who had not written it, and about half had brought a new bug. Three were undone, since the new bug was worse: those of 668, 713 and 715.
The fixes of 723, 731, 764, 775, 776, 781, 793 and 812 to 814 were attacked only later, at bd3c8e13.

Two leads about repeats, after only the sender's ledger is restored, have been traced.

- Atomic repeats with the lost payment's ID stay `pending`. That is no bug: their verdict has come and gone, and the ledger asks for it at the deadline, as P9 allows. In every run that waited, all were `paid` within about 3 s of it, and each receiver was paid once.
- Of 900 such repeats, many paid their receivers twice or were refused. That was [bug 840](bugs/840-repeat-is-prompt.md).

Four more have been traced.

- A SIGHUP during a start did end a node. That was [bug 860](bugs/860-hangup-during-a-start.md).
- `early_only_with_consent` had flagged eight hops under stepped clocks. That was a false alarm of the tester's own script. With 72 steps forward and no other fault, it flagged 16 (seed 18605), each while a clock of the incoming ledger was stepped.
  Every one was dated after we had seen its incoming escrow committed. That escrow's date was at least 15 to 125 ms ahead, which P43 allows. The rule compares two logs' dates only if the record says that no clock is wrong, and that script said so.
  Every script in lab/check that steps a clock says otherwise. The rule is unchanged.
- A replacement of an Open Payments key could leave neither key. That was [bug 820](bugs/820-replaced-key-leaves-neither.md).
- A hostile connector cannot make up labels of a metric. The wallet turns an unknown code into `malformed`, and a test now says so.

A keeper that admits 8,192 firms, or gives one name to two identities, can keep a wiped notary unready. Those are bugs [887](bugs/887-expelled-firms-fill-the-directory.md) and [885](bugs/885-one-name-given-twice.md).

## Every promise, at bd3c8e13

A tester of the promises made 51 runs, with every node as its own process and its disk in memory. **It found no new bug.** Restores apart, no run split an atomic payment, failed to conserve money or lost a confirmed commit.
Two other testers, of the core and of the clients, found bugs 840 to 842 and 870 to 874 in the same build. *Operator* is the tester's own script of upgrades, backups, restores, key changes and moves, which was not tried against planted lies.

| Runs | Seeds | Result |
|---|---|---|
| `run.py`, with a flood and with a cheat; `peak.py` | 17013, 17101; 17102 | Passed |
| `operate.py`, with power cuts; each node on 7ff0a5e until its first restart | 17001, 17010, 17104; 17002, 17009, 17107 | Passed |
| `known.py` | 17012, 17014, 17105 | Passed |
| The opening review's copy of it, with `rot` | 17003 | Not judged: that copy crashes in its own fault. |
| `ordeal.py`: disks, clocks, cuts and aimed faults | 17004, 17005, 17007, 17008, 17011, 17103, 17108, 17109; 11101 | Passed. Seed 11101 broke no promise, but too few of its hops locked in parallel for the run to count. |
| The same, with full disks and changes of the directory | 17106 | **Failed** `stops_on_a_bad_disk` once: bug 715, on a replica. |
| The same, with hung disks, on three cores that another run shared | 17006 | **Failed** `ledgers_fail_over` 12: a failover took 2.6 s. Alone, the seed passed. That is probably bug 861. |
| Twenty timed failovers from a hung leader | 17210, 17219 | Passed: 1.18 to 1.44 s |
| *Operator* | 17201 to 17207, 17212, 17213, 17220, 17221 | Passed. What was confirmed after a backup is lost, as the guide says. |
| The same | 17208, 17211; 17209 | Not judged, by mistakes of the script; no breach, though three of its commands were wrong |
| Open Payments with old disks, reloads, retention, and changes of `auto-accept` | 17214 to 17218, 17223, 17224 | Passed |
| The faults of bugs 312, 438 and 457 | 17222 | **Failed:** each still stops the ledger. |
| Bench of `world-seven` and `grief`, on eight cores | 17301, 17303 | Passed |
| Bench of `amnesia`, with its 300 s squeezed into 120 | 17302 | **Failed** two marks for speed, with no breach. |
| Fast one-way cuts, kills and bad disks among replicas and notaries | 11201, 11202 | Passed. A first try of 11202 was still settling after 93 s, on a machine with a load of 240, and was not judged or traced. |
| At 5c876c6b, upgraded from bd3c8e13: `operate.py`; Open Payments | 17015; 17226 | Passed |
| The same: *Operator* | 17225 | **Failed** one rule 6 times. The two cases that it printed were the rule's mistake; the other four were not seen. The connector also logged 57 of 58 lost payouts, which is probably bug 834. |

It did not check P10, P55, P58, P59 or P73, or overload.

## The promises again, at 99d85390 and 1c647c0d

A tester of the promises started 31 runs, each on four cores, with every node as its own process and its disk in memory. **It found no new bug.** No run that was judged split an atomic payment, failed to conserve money or lost a confirmed commit.
Seeds below 19200 ran at 99d85390, those from 19201 at 1c647c0d, and those from 19401 at 04814293. *Upgrade* is known.py's load while all 46 processes go from bd3c8e13 to the new build one by one, amid operate.py's faults and a blackout.
*Open Payments* is the tester's own script of limits, repeats, bills, tokens and keys, under kills, pauses and old and empty disks. It was not tried against planted lies.

| Runs | Seeds | Result |
|---|---|---|
| `run.py --distance 30 --tap`, with a cheat; without | 19001, 19102; 19202 | Passed |
| `peak.py` | 19101, 19201 | Passed. Seed 19101 shared its cores with 19005 for about a minute. |
| *Upgrade* | 19002, 19103, 19203 | Passed |
| The same | 19403 | Not judged: our time limit ended it while it settled. |
| `known.py --only churn twin cursor rot full leap empty old` | 19003, 19107, 19207 | Passed |
| `ordeal.py --only in_turn ghost expel full damaged relapse` | 19004 | **Failed** `stops_on_a_bad_disk` once: bug 715, on the lone replica. |
| The same, for 40 s in place of 60 | 19105, 19205 | Passed |
| `ordeal.py`: hung disks, cuts and power cuts | 19104, 19204 | Passed. A first try of 19204 was ended by our time limit after 50 s, and not judged. |
| `ordeal.py`: far clocks; aimed faults; closures | 19106, 19206; 19005, 19108, 19208; 19302 | Passed |
| `ordeal.py --rate 200 --seconds 30 --blackout --only squeeze cut partial kill dark` | 19301 | **Failed** `busy_only_for_the_busy` 255 (bug 209), and `every_payment_ends` once. See below. |
| *Open Payments*; after an upgrade from bd3c8e13 under load | 19009; 19109, 19209, 19409 | Passed. First tries of 19009 and 19209 were not judged: our script misread a redirect, and asked for one page of history for ever. |

**Seed 19301.** One universal order ended 5.15 s after its refund, where the rule allows 5 s. All 37 nodes shared one core, its ledger had just changed leader, and its receiver's wallet was down.
That is probably the starving of bug 453, as in seed 16012. It was not proved or rerun.

**Slow settling.** Four runs (19102, 19201, 19204 and 19403) took a minute or more to settle. In 19403, the only one traced, the last payment had ended 15 s after the faults.
`until_still` then waited for 1.5 s with no write on any ledger, while customers went on setting `auto-accept` on each.

It did not check restores from backups, hostile members other than a cheating connector, floods, or P10, P11, P33, P46, P51, P53 to P55, P57 to P59, P63, P72 or P73.

Other testers found some twenty bugs in those builds and in their fixes, most of them after restores or lost disks. Two more fixes were undone, since the new bug was worse: those of 801 and 874.

## The promises again, at e067180a

Each run was made once, on a new seed, with every node as its own process and its disk in memory. **None broke a promise.** They do not provoke the open bugs, and restore no backups.

| Runs | Seeds | Result |
|---|---|---|
| `peak.py`; `run.py --distance 30 --tap` | 19601; 19602 | Passed |
| *Upgrade*, with a blackout | 19603 | Passed |
| `ordeal.py`: hung disks, cuts and power cuts; lost, full and damaged disks; far clocks; aimed faults | 19604; 19605; 19606; 19608 | Passed |
| `known.py --only churn twin cursor rot full leap empty old` | 19607 | Passed |
| *Open Payments*, after an upgrade | 19609 | Passed |
| Bench of `meridian` for 20 s, and of `chaos` with its 300 s squeezed into 90, each at 2 million an hour on 32 cores | 19611, 19612 | Passed, with every mark |
| The tests of the opening review's bugs, as the tree has them | | All 116 pass. Bugs 1 to 43 ran at a3749493, before the fixes of 915, 916 and 926. |
| The README's two commands, in a fresh clone on two cores | | Passed. The tests took 12 minutes. |

A tester then attacked the last five fixes, those of 915, 916, 917, 920 and 926, and found nothing worse than at bd3c8e13. That of 917 was only read. It left two leads, which have no page or test.

- After seven restores and two restarts of its connector, by turns to before and after six payments, the last restore logged no loss. An earlier run's six lines for the same payments had never been withdrawn. bd3c8e13 does the same.
- By reading, the warning that earlier payouts may be missing can itself be missed, if declined or unanswered ones were dropped and the spared ones are older than the backup.

## The promises again, at 8d96715b

A tester of the promises made 26 runs, one at a time on four cores, with every node as its own process and its disk in memory. **It found no new bug in the system, and two in the checker.**
No run split an atomic payment, failed to conserve money or lost a confirmed commit. Seeds from 19705 ran with the checker mended as below. *Upgrade* and *Open Payments* are the scripts described above.

| Runs | Seeds | Result |
|---|---|---|
| CI's `run.py --seconds 60`, three times; once more with the checker mended | 1 | Passed |
| CI's `known.py --seconds 60 --blackout`, three times | 2 | Two passed. The third **failed** `commands_work` once. See below. |
| The same, three times with the checker mended | 2 | Passed |
| `peak.py` | 19701 | Passed |
| `run.py --distance 30`, with a tap; with a cheat | 19702; 19710 | Passed |
| `run.py --flood 10000` | 19713 | Passed |
| *Upgrade*, with a blackout | 19703 | Passed |
| `ordeal.py`: hung disks, cuts and power cuts; far clocks; aimed faults; closures | 19704; 19706; 19708; 19715 | Passed |
| `ordeal.py --rate 15 --seconds 40 --only in_turn ghost expel full damaged relapse` | 19705 | **Failed** `stops_on_a_bad_disk` once: bug 715, on the lone replica. |
| `known.py --only churn twin cursor rot full leap empty old` | 19707 | Passed |
| `known.py --rate 30 --seconds 50 --lanes 2 --distance 30 --blackout` | 19716 | **Failed** with no breach: too few hops were seen to lock in parallel. After a `leap` the checker compares no two logs' times, so it can see none. |
| The opening review's copies: `known.py` with a blackout and 17 kinds of fault, but not `rot` or `churn`; `operate.py --lanes 2 --only outage stolen replace vouch` | 19711; 19712 | Passed |
| *Open Payments*; after an upgrade from bd3c8e13 | 19709; 19714 | Passed |

**Seed 2.** `rot` restarts the lone replica from another lane, at about the time that its own lane changes its key. The reload came while it was opening its disk, and it answered that it was still starting. That is true, and changes nothing.
Of 150 reloads at once after a start, 5 were refused so, and at bd3c8e13 1 of 20. The checker now waits until a new process answers, for at most 5 s from its start. Then none of 150 was refused, and a reload of a bad file still counted as failed.
In an earlier 20 at 8d96715b, one refusal said instead that the node was running at another address. It had begun to listen between the command's two looks: [bug 930](bugs/930-starting-node-said-to-be-elsewhere.md), since fixed.

**Two runs at once.** CI runs run.py beside known.py, and each chose its loopback addresses by its process ID modulo 250. If those were equal, the second could not start. That was provoked, and not met by chance. Each run now claims its addresses.

**Margins** in the ten runs of CI's two commands:

| Limit | Worst | Why |
|---|---|---|
| An order ends within 5 s of its refund | 3.9 s once, else 0.9 s | Its receiver's ledger was paused, and the wallet waits 4 s for that (bug 760). |
| SIGTERM ends a node within 3 s | 2.05 s | A connector takes its full 2 s in every run of seed 2. |
| The checker stalls for at most 5 s | 1.7 s | In four of six runs of seed 2. The two that were placed came at the end, when it searches the logs for secrets without yielding. |
| An escrow settles within 5 s | 1.0 s | |
| An atomic refund comes within 2 s | 0.6 s | |

It did not check restores from backups, hostile members other than a cheating connector, a starved machine, or P10, P11, P33, P46, P51, P53 to P55, P57 to P59, P63, P72 or P73.

**A reviewer checked the wait before a reload.** A bad file, a node that is frozen after its start, and one that hangs in opening its disk each still count as a failed reload.
It then ran CI's two commands ten times, one at a time on four cores, and all passed. In six of those the blackout was moved by up to 4 s, or two clocks leapt as it ended, or both.
Two at once on the same four cores, three runs of four **failed**, with no breach: the checker stalled for over 5 s. CI gives each four times as many cores.

- The search for secrets took 1.2 s of those 5. It now runs in a thread, and still finds planted secrets. Eight of the nine runs since had no stall. The other ran beside a build, and had 2.4 s.
- `term` would count a SIGTERM in a process's first 20 ms or so as a failure, since it has no handler yet. Seed 2 sends none within 15 s of another lane's restart of that node, so this was left as it is.
- The first wait for the ledgers to be still can run its full 75 s, if customers' choices happen to change some ledger between every two looks. That only makes the run longer.

## After the last fix, at ba1bbde9

The nine runs of e067180a were made three times more, each once, on new seeds.

| Commit | Seeds | Result |
|---|---|---|
| 53dd2ce0 | 19801 to 19809 | All nine passed. |
| 709eaf5c | 19901 to 19909 | Eight passed. **19905 failed:** a notary ran on with a full disk that had refused its copy of the directory, which is open [bug 715](bugs/715-notary-runs-on-with-a-full-disk.md). |
| ba1bbde9, after the last fix | 20001 to 20009 | Eight passed. **20005 failed** by the same bug, on a replica. |

No other rule was broken. These runs restore no backups, and provoke few of the open bugs.

| Bench at 709eaf5c, at 2 million an hour | Cores | Result |
|---|---|---|
| `meridian` for 20 s, seed 19811 | 8 | Passed, with every mark. |
| `chaos` in 90 s, seed 19812 | 8 | No breach, but it **missed its marks**: 97.5% of honest payments were paid, and 74% within a second. Its 470 nodes were short of CPU. |
| The same, on as many cores as at e067180a | 32 | Passed, with every mark. |

The benches were not repeated after the fix of bug 983. The README's test command failed on two cores at 53dd2ce0, by bug 982, which has been fixed since.

## Eras, rows and reconciling

The documents now promise what happens when data *is* lost: P74 to P84. The checker could not judge that, since its rules took every confirmed change to be kept.
So we wrote [setbacks.py](../lab/check/README.md#lost-data), from the guides and without reading the product's code. It judges the orders that a restore touched by new rules, and all the others by the old ones.

**No run lost a customer's or a connector's money, split an atomic payment, or brought a revoked thing back.** It found three bugs, all after a restore. The first two are fixed, and the documents now state the third.

| Bug | What happened | Promise |
|---|---|---|
| [1221](bugs/1221-reinstated-hop-told-as-a-transfer.md) | **A wrong answer.** A receiver that had been told `paid` was told `refunded`, and its money came back as a plain transfer. | P17, P79 |
| [1220](bugs/1220-handed-back-while-reconciling.md) | A sender was refunded for a payment that had arrived, while there was still time to claim it. The operator paid. We saw it in the report of breaks, and then wrote `claimed_in_time`. | P76 |
| [1222](bugs/1222-lost-refund-repeated-as-refused.md) | A repeat of an order that was refunded in the lost window was told `refused`. | P17, P18 |

### Where the check was changed

Each of these rules failed a run, and the documents allow what it saw. Their author made these changes, and [a reviewer](replaced-tests.md) has read them.

| Rule | It now allows | What keeps it strict |
|---|---|---|
| `told_the_truth` | `pending` with no ID or hops, as an answer to paying | The order must then end on the ledger. `answered_orders_end` is new, and also covers batches. |
| `auto_prefers_atomic` | A universal payment within one ledger | Only if its wallet or a quorum of notaries had a fault, or its wallet changed its key, while it waited or in the 2 s before. The documents say "while its notaries are down", and a wallet cannot tell that from its own lost links. |
| `settled_by_proof`, after a restore | Execution after expiry | Only for a hop on a restored ledger that dates from before the restore, and settled after it. |
| `books_agree`, after a restore | The later of `refunded` and `refused` | That is bug 1222. |
| `paid_stays_paid` | `pending`, for a repeat | Only if it was sent before the sender's ledger opened again. |
| `never_back_unannounced` | A lone replica on an empty disk that exits | It must exit with an error, and with the guide's reason. |

known.py's fault `cursor` damaged a file that no longer exists. It now flips a bit in every file of the wallet's disk.

### Every run

All had four cores of a busy machine, as a rule two runs at once, and disks in memory. setbacks.py had `--seconds 1 --rate 30`, unless the row says otherwise. A kind with no script is its `--only`.

| Program | Command | Seed | Paid | Result |
|---|---|---|---|---|
| 29c38fc2 | `run.py --seconds 60` | 1 | 5,190 | **Failed** the first two rules above. The same record passes now. |
| 29c38fc2 | `known.py --seconds 60 --blackout` | 2 | 3,809 | The same. |
| 29c54eeb | `restore:B`, and the six other kinds | 1 | | Not judged. Our client took an empty answer for none. We stopped the second run. |
| Before 30e95b5d | `wiped reverted twin silent` | 1 | 800 | Passed |
| The same | `restore:B restore:B+C` | 1 | 879 | **Failed:** bug 1222, and the third rule above. |
| The same | `gone:A gone:B blank wiped twin` | 2 | 2,724 | **Failed:** empty replicas refused to serve, but not in the guide's words. They have used those since. |
| The same | `restore:B:40 restore:A+C:2` | 3 | 1,602 | Failed, since we had misnamed a field of the report. The same record passes, with 13 breaks. |
| 30e95b5d | `wiped reverted twin silent blank` | 4 | 1,638 | **Failed** the last rule above. |
| 30e95b5d | `restore:B+C:2 restore:A:0` | 5 | 1,767 | Passed, but its breaks showed bug 1220. |
| 30e95b5d | `wiped reverted twin silent:B blank:D blank:A` | 6 | 2,116 | Passed |
| 6da47af5 | `restore:C:2 restore:D+E:40`, `--distance 30` | 11 | 2,762 | Passed |
| 6da47af5 | `restore:A+B:0 restore:D:0 restore:C+E:0` | 12 | 2,348 | **Failed:** bug 1221, five times. |
| 6da47af5 | `wiped reverted twin silent blank` | 3 | 1,068 | Passed |
| 6da47af5 | `restore:B+C:2` | 4 | 374 | Passed |
| 1f52b602 | `restore:E:2 restore:A:40 restore:C:0`, `--rate 50` | 13 | 5,258 | **Failed** the fifth rule above, twice. The same record passes now. |
| 1f52b602 | All but restores, `--seconds 100` | 14 | 3,058 | **Failed** `outlives_a_replica`: a ledger served 2.4 s after a survivor's return. It had a leader after 1.4 s. The machine was too busy to keep the published bounds for 34 s, that moment included. |
| 1f52b602 | `gone:A gone:C gone:B gone:E`, alone on its cores | 15 | 2,511 | Passed. Ledgers of three served within 1.1 s, in six restarts. One of five paused for at most 0.2 s, in four. |
| 1f52b602 | `restore:B:2:twice restore:E:0:twice` | 16 | 1,697 | Passed |
| 1f52b602 | `restore:C:2:rekey restore:A:0:rekey` | 17 | 1,278 | Passed |
| 0848c677 | `known.py --seconds 50 --rate 40 --only cursor twin full rot replace vouch empty old` | 21 | 2,302 | Passed. It drew no `twin`. |
| 0848c677 | `ordeal.py --seconds 60 --rate 20 --only in_turn ghost damaged dark` | 22 | 2,333 | Passed |
| c6d51402, with the fixes | `restore:B+C:2 restore:A:0` | 5 | 1,866 | Passed, with no `unpaid` break. |
| c6d51402 | `restore:A+B:0 restore:D:0 restore:C+E:0` | 12 | 2,670 | Passed |
| ce218c37 | `known.py --seconds 60 --blackout`, in CI | 2 | | **Failed** `auto_prefers_atomic` once, while that wallet changed its key. The record has no breach now, but still fails, since the checker stalled for just over its 5 s. |
| 99346b82 | The same | 2 | 3,805 | **Failed** alike: the order came 0.25 s after the wallet's reload. The same record passes now. |
| 99346b82 | `run.py --seconds 60` | 1 | 3,800 | Passed |
| 99346b82 | `restore:B+C:2`, twice | 4 | 1,136; 1,416 | Passed |
| e3c4970b | `run.py --seconds 60 --distance 30 --cheat` | 31 | 5,009 | Passed |
| e3c4970b | `peak.py` | 32 | 16,461 | Passed |
| 8e2bba1f | `restore:A+B:2 restore:C:40` | 41 | 2,241 | Passed, with 21 breaks. |
| 8e2bba1f | `restore:C+E:0 restore:B:2:twice`, `--distance 30` | 42 | 2,888 | **Failed** `consents_under_any_key`, twice: see below. |
| 8e2bba1f | `wiped reverted twin silent blank`, `--seconds 60` | 43 | 2,125 | Passed |
| 8e2bba1f | `run.py --seconds 60` | 44 | 4,685 | Passed |
| 8e2bba1f | `known.py --seconds 60 --blackout` | 45 | 4,581 | Passed |
| 8e2bba1f | `gone:A gone:B gone:C` | 46 | 2,175 | Passed. Ledgers of three served within 1.9 s, in four restarts. |

In seed 42, two hops with no consents were dated 1 ms before their incoming escrows, on another ledger. Both have one date on C, away from any restore, and both payments executed on every hop.
The first was offered 0.8 s after that date, and the machine was overloaded a moment later. A log's time [lags on a starved machine](../docs/ledger.md), so we believe that the dates are wrong, and that nothing locked early.
The record cannot prove it, since nobody watches the ledgers in a run with restores. The rule is unchanged.

### After the last fixes, at 1b6c8cc2

Six runs on new seeds, each made once. **All passed.** In the two with restores the machine was too busy to keep the published bounds for about a minute each.

| Command | Seed | Paid | What it met |
|---|---|---|---|
| `restore:A+B:2 restore:C:40` | 51 | 2,437 | 327 hops were put back, and 16 breaks matched the accounts. |
| `restore:C+E:0 restore:B:2:twice` | 52 | 2,586 | 383 hops were put back, and 3 breaks matched. |
| `wiped reverted twin silent blank` | 53 | 1,160 | 90 tries of grants, keys, bills and choices, and 32 last answers to offers. |
| `run.py --seconds 60` | 54 | 5,155 | 52 faults and a blackout. |
| `known.py --seconds 60 --blackout` | 55 | 3,713 | 59 faults and actions, and a blackout. |
| `gone:A gone:B` | 56 | 1,381 | A ledger of three served within 0.5 s, in two restarts. One of five paused for at most 0.2 s, in four. |

The run with `--distance` that failed was not repeated. No outside check covers P85 to P87, a waiver, a cheat during a restore, or the winding up of a committee.

## After the redesign

Each run had four cores of a busy machine. *Lazy* is `RELAY_CHECK_LAZY=1`. No run breached a check about money or about the truth of an answer.

| At | Command | Seed | Paid | Result |
|---|---|---|---|---|
| 854eff6d | `run.py --seconds 45`, lazy | 19001 | 3,797 | Passed |
| 854eff6d | `run.py --seconds 40 --rate 400` | 19002 | 9,332 | Passed |
| 854eff6d | `operate.py`; `setbacks.py` | 19003; 19004 | | The scripts crashed before any fault, which 16b77f56 mends. |
| 854eff6d | `run.py --seconds 40 --standbys` | 19005 | 4,274 | **Failed** `refunds_are_prompt` 52 times, at up to 3.7 s. |
| 854eff6d | `run.py --seconds 40 --horizon 3` | 19006 | 4,188 | **Failed** it twice, at up to 2.8 s. |
| 33529b4c | `operate.py --seconds 60 --blackout`, lazy | 19003 | 3,245 | Passed |
| 33529b4c | `restore:B+C:2` | 19004 | 482 | Passed |
| 33529b4c | `amnesia`; `treachery`, on `corridor` at 2 million for 60 s | 19007; 19008 | 33,334 each | Passed |
| 33529b4c | `run.py --seconds 45 --standbys --horizon 3 --tickets`, lazy | 19009 | 4,516 | Passed. Takeovers took at most 1,016 ms. |
| 33529b4c | `restore:A+B:0 restore:C:2:twice`, lazy | 19010 | 2,746 | **Failed** `commands_work` once. |
| 33529b4c | `run.py --seconds 30 --rate 900` | 19011 | 7,557 | **Failed:** [bug 1902](bugs/1902-busy-after-a-brief-stall.md), and the checker stalled for 5 s. |
| 33529b4c | `brink`, on `corridor` at 2 million for 45 s | 19012 | 23,132 | **Failed** `timely_unpaid` 19 times. |
| 33529b4c | The same with `--plain` | 19012 | 22,646 | **Failed** it 371 times, within 2.5 s of the wallets' restart, as in bug 1500. |
| 33529b4c | `run.py --seconds 40`, on one core | 7410 | 1,912 | Nobody was turned away, but it **failed**, since the checker stalled for 14 s. |
| 33529b4c | `run.py --seconds 25 --rate 60 --members` | 19013 | 1,731 | Passed |
| 69c68cd6 | `run.py --seconds 30 --standbys --horizon 3 --tickets`, lazy | 19021 | 4,341 | Passed |
| 69c68cd6 | `restore:A+B:0`, lazy | 19022 | 1,947 | Passed |

- **The late refunds** all had deadlines in the first 10 s of load. Before any fault, a call that commits took 330 to 420 ms, and one that does not 10 to 70. Later a commit took 30 to 60. That points to slow syncs, which the check does not excuse, and which we did not then measure.
- **The failed command** named a connector's break that had mended itself 0.12 s before, as its ID shows. The script now allows `not_found` for a break that is no longer listed.
- **In `brink`,** the five breaches that we traced followed a cut of 0.8 s. The wallet had no escrow committed for 0.8 s after it, which fits TCP's backoff. It answered no batch meanwhile, and the driver sends only 32 at once, so those acceptances left too late.
- `chaos` cannot be put on `corridor`, and was not run. Nor were `peak.py` and `ordeal.py`.

**Three promises assume more than at 0f8143a6:** 6 needs a copy of a closing, 7 the archive, and 11 the receiver's wallet. Promise 16 also needs both nodes' files to have every pair (bug 1883).
**Two checks are less strict:** `safe_gap` is two commits shorter, as `lab/models/gap.pml` allows, and `paid_stays_paid` excuses promise 11's new case. With `--standbys` even a needless takeover counts as a restart, and no fault damages an archive.

**Overload** was also tried in the simulator, with 8,000 orders that were each sent once, under no fault and under six. Every order that was taken ended, and none that was turned away had a slot. Two of those runs remain as a test.
On real processes, the repeat of an order that had been taken was told `busy`, as the documents allow.

## The shorter manual, and the last runs

### A newcomer's reading

Someone who had read no code and no journal wrote these from the README and `docs/` alone.

- **Why a connector cannot lose money.** It gives its outgoing escrow the terms of an incoming one that it has read from the ledger, or withholds its consent until it has. In atomic mode one verdict settles both, and the incoming escrow never expires. In universal mode the payout reveals the signature that claims the incoming escrow, which expires a gap later, so it is safe only while the ledgers keep their bounds and it is back in time.
- **A deadline race.** Each notary observes yes or no once, by its own clock. The committee's log orders the observations, and the first side to reach f+1 is the verdict on every hop. In universal mode the last ledger's log puts the claim or the expiry first, and each earlier hop has its gap in which to follow.
- **A ledger whose machines are all gone.** Make sure that no old replica can run, and list a successor for each with the offline identity. Run `relay ledger restore` for one with every copy that is left, and start the others empty. The connectors put back the payments that have a hop elsewhere, and the operator repeats lost deposits, settles the breaks and confirms freezes and automatic acceptance.

The first two were plain from the architecture page. The third took four pages, and the guide did not mention a wallet or an operator's key that is lost with the replicas. It still does not say how a restored ledger gets its archive back. *Floor*, *term* and *frozen* each have several meanings.

The manual's limits, defaults and times were then read against the code's constants, and no number that was compared was wrong. Measured figures, sums of gaps and the percentages of liquidity were not checked.
The threat model asked for a restart where a reload will do, and four defaults and limits and the lag of a log's time were missing. Those are mended.

**Against 701b10d5,** promises 2 and 7 had been worded more narrowly, and have their old words again. Two conditions are new, as noted above: promise 6 needs a copy of a closing, and promise 7's answer needs the archive beyond the horizon.

### Every run

Each was made once, on eight cores of a machine that was busy with other tests, with disks in memory. No check was changed.

| At | Command | Seed | Paid | Result |
|---|---|---|---|---|
| a357a7b0 | `run.py --seconds 45 --standbys --horizon 3 --tickets` | 22201 | 4,594 | Passed. Messages were slow for 17 s. |
| a357a7b0 | `run.py --seconds 45 --rate 80 --members --horizon 5` | 22202 | 3,197 | Passed, with eight changes of voters. |
| a357a7b0 | `run.py --seconds 40 --distance 30 --cheat` | 22203 | 4,015 | Passed. The cheat was paid 297 escrows. |
| a357a7b0 | `restore:A+B:2 restore:C:2:live` | 22204 | 1,062 | Passed. 309 hops were put back, with 3 breaks. |
| d7d9e0f5 | `run.py --seconds 25 --rate 250 --standbys --horizon 8` | 22205 | 7,055 | Passed |
| d7d9e0f5 | `restore:B+C:2` | 22206 | 436 | Passed. 244 hops were put back, with 2 breaks. |

Only the last two came after the last fix, 23135f57. The runs with a cheat and with changes of voters were not repeated.

**No run was made at two thirds of the top rate,** for lack of time. Nor were `peak.py`, `ordeal.py`, `operate.py` and `known.py` run.
The earlier breach of `early_only_with_consent` is traced in [bug 2142](bugs/2142-a-hop-stamped-before-its-incoming-escrow.md).
