# Checking the promises from outside

[The list of promises](../lab/check/PROMISES.md) ended with eight kinds of fault that no outside check covered. We taught [lab/check](../lab/check/README.md)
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
