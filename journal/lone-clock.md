# A lone replica asks notaries for the time

**The problem.** A ledger of one replica whose clock leapt by under a minute expired escrows early, and a connector lost money ([bug 668](bugs/668-leap-under-a-minute.md)).
To let the payee dispute the time let a lying payee stop the ledger ([bug 722](bugs/722-slow-payee-stops-a-lone-replica.md)). Callers have money at stake, so their clocks cannot settle it.

**The decision.** Once its clock is more than `message` + 2 × `skew` + 100 ms beyond what its log and its machine's uptime account for, the replica leads only when f+1 notaries have confirmed that time.
If they do not, it waits, says why, and has three tested ways out: they return, it pins others, or its operator gives `--clock-is-right`.

| Case, in the ledger's simulated tests | Callers' clocks | Notaries' clocks |
|---|---|---|
| A restart 50 s ahead, with an escrow held | refunded early | claim paid |
| A leap of 1 s, 50 s or a year, which the wallet, the payee and one pinned notary share | not tried | claim paid |
| A restart after a day, with the only connector a day behind | waits 24 minutes | under 3 s, the test's limit |
| A restart after 5 s, with a notary silent or an hour behind | no wait | at most one round trip more |
| A restart with two of three pinned notaries silent | no wait | **waits, and says why** |

The last row is the price. It takes more than f faulty notaries, or a cut between them and the replica.

## The rule

The replica keeps the latest time that it believes, and ages it by its machine's uptime. An answer raises that to the latest time that f+1 notaries have reached. One of those is right, so that time has come.
A stale or delayed answer therefore does no harm, and the question needs no nonce. With 2f+1 pinned, f that lie or are silent can neither confirm a wrong time nor hold up a right one.
The answer is compared with the replica's clock when it arrives. To compare it with the clock when the question left would allow more distant notaries, but a question that sat in a queue for 50 s would then confirm a leap of 50 s.

## With none pinned

Upgraded networks have no pins on their replicas.

| Option | Why, or why not |
|---|---|
| Refuse to start | It breaks every released lone ledger. |
| Keep the callers' rule | It leaves the bug open under default settings. |
| A third of the directory's notaries | Strangers that the keeper admits could hold up every restart. |
| **Any two in the directory,** or one if it lists fewer than four | Chosen. Strangers cannot hold it up. To do harm two must lie while its own clock is wrong. `relay check` warns. |

## What was not done

- **Believe a short leap once the notaries have been silent for a while.** It would remove the table's last row. But a machine that boots with a wrong clock often has no network yet, which is why its clock is wrong, so the two faults come together.
- **Serve on the notaries' time.** The ledger would then outlive a clock that stays wrong. It would have to notice its clock being put right, or slewed, since a time that is behind makes late claims timely. As built, a clock that stays wrong is an outage.
- **Delete the callers' rule.** It is no longer used wherever there is a notary. A network with none has nothing else: without the rule it would either believe a leap of a year or need its operator at every restart ([bug 1200](bugs/1200-no-notary-no-clock.md)).
