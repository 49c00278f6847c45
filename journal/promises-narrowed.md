# Promises that were narrowed

A review of 4ac16274 compared its promises with those of 701b10d5 and with the brief. Many conditions had been written just after a failure, so they recorded a bug and did not fix it.
This page says what each came to. One is **restored** if the condition is gone, **excepted** if the brief itself allows it, and otherwise an **open bug**. The verdicts are from reading, and rest on the tests of the [bugs](bugs/README.md) that they name.

## Since 701b10d5

| Promise | The condition that was added | Now |
|---|---|---|
| P60 | Beyond the bounds, overload can cost a connector its universal payments | Excepted. 862 is fixed, and 2406 stays open for stalls from outside. |
| 7 | A restore forgets orders with no hop left | Open: 2761 and 2763. |
| 7 | Beyond the horizon an answer needs the archive | Restored as far as the brief asks. `archived` says that the answer is out of reach, and it never changes (1864). By default nothing deletes an archive. |
| 11 | The receiver's wallet must reach the sender's before a hop expires | Open: 2408. |
| 11 | After a waiver a repeat may pay again | Restored for a plain waiver (2404). Only `--unknown-keys` gives that up. A final answer that changes is 2415. |
| 6 | One notary must have a copy of the closing | Restored. Every member now keeps one, so to lose them all takes more than f faults. |
| P22 | An outage makes a payment within one ledger universal | Excepted. One hop cannot split, and the brief promises atomicity only across hops. |
| 8 | A sound majority may need a vouch | Open: 2422. |
| 12 | What a restore loses for good stays posted | Open: 2410. |
| 16 | Both nodes' files have every pair | Restored (1883, 2407). |
| 16 | No machine is short of CPU | Open: 1007. |
| The checklist | It is no longer called frozen | Its rule that no promise is withdrawn stands, and P22 was the one change. |
| The threat model | The bound on what a ledger costs a connector in memory was left out | The bound holds, and has its test (94). |
| 4 | A processor for each notary | Open: 414. |
| P39 | Waits for CPU of under 8 ms | A starved leader is now replaced within the published failover (861). Starved followers can still be late: 453 and 2740. |

## Beside the brief

| Where the documents promise less | Now |
|---|---|
| A connector must be back in time, on a line that is fast enough | Excepted: each is a delay of its claim beyond the bounds. The sender's wallet now claims for it too (2773). What is left is 2406. |
| A refunded universal payment may have reached its receiver | Excepted: hops may split at the expense of the party that stalled. |
| The bound on a verdict has more conditions than f faults | Excepted where the network is slower than assumed. Otherwise open: 414, 936, 1006, 1660 and 2101. |
| An acceptance must reach every honest notary | Excepted: the brief's deadline race allows either verdict between. Timely acceptances that go unpaid are bugs 453, 454, 1007 and 1500. |
| A notary with a lost disk counts among the f | Excepted: it catches up before it votes, and is down until then. |
| Atomic money can stay locked for good | Excepted beyond f faults. Within them it is bug 3021. |
| Confirmed data outlives only a minority's disks | Excepted: the brief counts a transfer as saved by a majority. That a ledger can serve on unaware is open bug 2412. |
| Answers after a restore | Bugs 2408, 2415, 2761 and 2763. |
| Faults that need an operator | 436, 1008, 1325 and 1703 are fixed. The rest are 2100, 2314, 2422 and 2423. |
| Lockup is only rationed | Open: 352, 420, 2140 and 2420. |
| No payment is promised to be made, or quick | Refusal is excepted. The missed targets are open: 1007 and 2421. |
| Replicas do not lie, and keys stay secret | Excepted: the brief asks for Byzantine agreement only among notaries. |

## A takeover within 2 s

Promise 16 assumes "the usual bounds", and `relay keygen` writes wider ones, so the review took a network built by the guides to be outside it. But a takeover waits only for twice the bound on a message, which is then 0.5 s.
The 3.7 s that a lost site took is bug 1007.
