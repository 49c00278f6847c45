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

## With no notary

Such a network believed any leap of under a minute ([bug 1200](bugs/1200-no-notary-no-clock.md)), because every restart looked like a leap, and to let payees dispute those let one stop the ledger at every restart.
But nobody sets the kernel's uptime. The replica notes the boot's name and time in a file, and a restart of the process is then no leap at all, with notaries or without. What is left is a reboot, a step of the clock, or a suspended virtual machine.

For those there is truly no other clock, as bug 668's page argues. Only the payee of a universal escrow loses by a time that is ahead, so its word that the time has come is safe to take, and nobody else's is.

| Under a minute | A wrong clock, and the escrow comes later | A right clock after a reboot, and a lying payee |
|---|---|---|
| Wait for each connector that is owed an escrow (8102d5ab) | refunded early | others' claims run out |
| **Serve with both times** (`lag.go`) | claim paid | claims paid, and the liar's is refused |

The first was our guess, and a reviewer's two tests refuted it. In the second the log has the time that the connectors have reached, and a claim must be timely by the replica's clock too. Its price is that records can be dated up to a minute early.
A connector that was down and owed nothing is not asked, so it also refuses any universal escrow that is dated ahead of its own clock.

A longer leap is beyond any ledger's bounds. The replica then waits for each connector that is owed an escrow, and names it in its log.
The wait ends when the connector or its standby bears the time out, when the clock is put right, when the uptime alone shows that the escrow has expired, or on `--clock-is-right`.
Two older rules went. A silent connector was waited for only a minute, and a majority of callers could overrule a payee. Either let a wrong clock cut its escrow short.
`TestALoneReplicaWaitsOnlyAMinuteForAConnectorThatIsGone` went with the first, and the tests in `boot_test.go` replace it.

## What was not done

- **Believe a short leap once the notaries have been silent for a while.** It would remove the table's last row. But a machine that boots with a wrong clock often has no network yet, which is why its clock is wrong, so the two faults come together.
- **Serve on the notaries' time.** The ledger would then outlive a clock that stays wrong. It would have to notice its clock being put right, or slewed, since a time that is behind makes late claims timely. As built, a clock that stays wrong is an outage.
- **Delete the callers' rule.** It is no longer used wherever there is a notary. A network with none has nothing else: without the rule it would either believe a leap of a year or need its operator at every restart ([bug 1200](bugs/1200-no-notary-no-clock.md)).

## The limits on the time in the log

The first paragraph is about a ledger of several replicas, and the rest about a lone one.

**Time.** Answers to heartbeats, and votes, carry the sender's clock. The leader ages each report by its own clock, held within
100 ms of what its ticks say, and takes the median of all the replicas' times. If its own clock is ahead of that by no more than
the ledger's published `message_ms` plus twice `skew_ms`, it writes its own time; otherwise, the median. No entry moves the log's time
back. So one bad clock moves it by at most that sum and 100 ms. A replica whose report is 500 ms older than a majority's no longer counts. In its place stands
the last time on which a majority's clocks agreed, aged in the same way. Heartbeats carry that time, so the next leader has it too.
It advances as far as a majority's clocks agree that they have. With a replica down *and* a clock behind, it can still lag by a pause that ends a leader's term, or be unknown after a restart.
The log's time lags while the reports are later than that sum, as on a starved machine, so a refund that came after its deadline can be dated before it.

In a network with no notaries it has only its callers' clocks. After a reboot or a leap of under a minute it serves at once, but the log's time *lags*: beyond what the machine has counted, it goes only as far as the clock of every connector that answers or has a universal escrow held for it.
So no escrow is refunded early. A claim must be timely by the replica's own clock too, and is answered `busy` while the two times disagree about it. A connector that lies, or is down, can thus delay refunds and the dates of records by a minute at most. It can delay no timely claim.

After a longer one it waits for every connector that has a universal escrow held for it, until that connector's clock, or its standby's if it is silent, bears the leap out or has passed the expiry.
Meanwhile it says so at `/readyz`, and its log names those connectors. The wait also ends once the time that the replica has counted reaches the expiry, after two hours at most, or on its operator's word.
Most of its callers must also have clocks within a minute of its own, or later. Only its wallet and the holders of accounts count, if any of them answers. Its operator's commands do not, since they often share its machine.
The wallet and each connector count against the leap until they answer, or have had eight times `message_ms` to. After that wait, the clock of a connector's standby counts in its place.
Otherwise it says so at `/readyz`, and waits until the clock is put right, or the new time has lasted a second for each minute by which it is beyond both the log's and most of the callers'. With no caller in touch it reports that it is ready, and its escrows wait for the first.
A tie counts against the leap, so a ledger's only connector can make it wait.
