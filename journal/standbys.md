# Standbys that take over

**The problem.** A wallet was one process, and its customers were out until somebody started another. A connector's standby only claimed.
When a machine died in silence, 7 to 11% of other wallets' payments in the next 5 s failed, and stayed locked for 40 to 55 s.

**The decision.** A firm stays one member, with one name and one key, at two addresses. A takeover is a restart in another place, which every promise already survives, so no core knows of it.
The leader of the firm's home ledger chooses the active node, outside its log. Links carry the rank of that choice, so an old node cannot take them back.
[The guide](../docs/guides/standbys.md) and [the protocol](../docs/protocol.md#standbys) have the design.

| Workload, `--on corridor`: 27 processes on four cores | Seed | Longest outage | Paid, of the next 5 s | Then within a second | Breaches |
|---|---|---|---|---|---|
| `lost-site`, 1 million an hour | 1 | 1.47 s | 100% | 100% | 0 |
| | 2† | 1.79 s | 100% | 99.96% | 0 |
| 3 million an hour | 3† | 1.96 s | 100% | **98.3%** | 0 |
| | 6 | 1.90 s | 100% | 100% | 0 |
| 6 million an hour | 4† | **3.52 s** | **96.1%** | **32%** | 0 |
| | 9‡ | **3.35 s** | **98.5%** | **47%** | 0 |

| Workload, likewise | Seed | Paid | p99, against calm |
|---|---|---|---|
| `rolling`, 1 million an hour, 24 restarts in 34 s | 1 | 100% | |
| `rolling-whole`, 0.5 million, 27 restarts in 45 s | 2† | 100% | **2.46** |
| 1 million | 3† | 99.99% | **2.96** |
| | 5 | 99.99% | 1.66 |
| 2 million; the restarts of seed 7 took 30 s | 7 | 99.99% | **2.26** |
| | 8‡ | **99.84%** | **8.08** |

Bold figures miss their marks. In the runs marked † the machine was crowded with other work, and we did not measure how much of that fell on these cores. In runs 5 to 7 we did, and none did. In those marked ‡, a third or more of the time that the cores worked was for others.
Each of `corridor`'s ledgers is on every route, so each restart touches far more of its payments than it would of Meridian's.
**Neither workload has been measured on Meridian.** That is 808 processes, which took 168 s to start on four shared cores, and paid nothing there.

**The aim of 0.5 s is missed when a site is lost.** In run 6 the site had the ledger's leader too. The election ended after 0.74 s, and the new leader chose the standby 0.36 s later. The first payment was paid 0.55 s after that, of which a payment takes 0.3.
The audit counts from the start of the first payment that was caught, which adds 0.26 s. With the leader alive, and on one machine:

| The active wallet gets | Its partner serves after | With 300,000 rows | A payment through HAProxy 2.6, as the guide sets it up, with those rows |
|---|---|---|---|
| SIGTERM | 0.05, 0.09 s | 0.14, 0.17 s | 0.17, 0.18 s |
| SIGKILL | 0.06, 0.08 s | 0.21, 0.24 s | 0.24, 0.30 s |
| SIGSTOP | 0.27, 0.32 s | 0.47, 0.47 s | 1.19, 1.22 s |

The standby took 1.47 s to start and read those rows, which is about what its warm copy saves. With HAProxy's default retries and a check of 2 s, the payments took up to 0.86 and 2.13 s.

## The options

None of the losers was built. They lost on paper.

| Question | Chosen | Lost, and why |
|---|---|---|
| What is a standby to its peers? | The same member. A dial tries both addresses, and only the active node listens. | A second member, with `Active` messages, as first planned. Letters, routes, accounts and limits all go by the member's name, so each core would have changed. |
| Who judges? | The home ledger's leader, by echoes. | The partners themselves: across a one-way cut they trade the role for ever. A lease in the log: a commit several times a second for each firm, and a clock to trust. All of a connector's ledgers: any liar among them could then stop it. |
| What keeps an old node from its successor's links? | A rank in the certificate, compared only while both are linked. | The term alone. A wallet that is cut off from its ledger never learns of the new term, and takes its other links back without end. A rank that peers remember: a restore or a wrong clock would shut a firm out. |
| How does a waiting node reach the ledger? | As `NAME/1` or `NAME/2`, with the member's key. | One standby name for both: two nodes that start together take each other's link. Keys of their own in the entry: the rules for forked entries would have met three keys that change at once. |
| Does a connector need a term? | No. A slot is filled once, and a claim can be repeated. | A term on its home ledger fences nothing on the others. |
| How do the rows stay warm? | `List` since a sequence, from keys that every replica keeps in memory. | The leader passes each `Write` on. A lost site takes the leader and the wallet together, and webhooks write every 50 ms, so the standby would often miss one just then. |

**Routing round the dead.** A wallet asks a connector first if it has shown no life for 0.8 s. A heartbeat on each of Meridian's 12,000 links would have been 24,000 messages a second.
A payment that a connector has carried counts as life, so a busy one costs nothing, and `lab/cost` stayed within its budgets. We did not measure what the extra proposals cost on quiet corridors.
One case is left out on purpose. An atomic payment still goes unasked to a connector that is 20 ms or more away, until an echo has gone unanswered. To ask would add a round trip, and that escrow can be withdrawn.

## What went wrong

- **A deaf leader deposed every firm on its ledger.** The outside check cut a leader off in one direction, and four pairs changed places within 0.3 s. The leader now chooses only a waiting node that has answered an echo since the active one became suspect.
- **A deaf wallet was never replaced,** because it went on sending. Only answers now show that a node hears, with 0.8 s more for their queue.
- **Waiting nodes listened,** by oversight. Nothing showed it, since a dialler refuses the wrong name, until a connector's two spells first overlapped and could not both have the port.
- **A client must not pass on the refusal of its own repeat.** `busy` says that nothing was recorded, and the first try may have been paid. It returns the first error.
- **For 2 s after a takeover no escrow could be withdrawn,** if the wallet had ever given tickets. That slack was for two clocks, and cost `rolling-whole` three payments whose connector had met a change of leader. The wallet now goes by the ledger's own time at the start of its term.
- The first 8 failures in 1,000 seeds were the simulator's own: a paused wallet's late answer was judged against the customer's next request.

## What is checked

`relay-lab sim --standbys` passed 1,500 seeds, with 11,577 takeovers, first starts included. `lab/e2e/standbys_test.go` pauses, kills and restarts real pairs under load.
`lab/check/run.py --standbys` adds cuts, and faults on everything else. Its seed 1 passed. **Seed 2 failed** on a machine that stalled the checker for 12 s, which it says is too much to judge by.
It found late refunds, a notary that was slow to come back, three local payments in universal mode while that notary was down, and a takeover of 2.13 s. It found nothing wrong with money, though 25 universal hops were lost beyond the bounds.
**Seed 3 failed** on shared cores, by one refund that took 2.3 s where 2 are allowed. We did not find why. Its five takeovers with sound ledgers took 0.53 to 0.88 s.

## An independent trial

It found four ways for a connector to lose money. Three are fixed: [a home ledger that lies](bugs/1880-home-ledger-stops-a-connector.md), [prices that a waiting node did not check](bugs/1881-waiting-node-takes-any-price.md),
and [the short gap beside a lone replica](bugs/1882-short-gap-beside-a-lone-replica.md). [A pair that one file lacks](bugs/1883-waiting-node-lacks-a-pair.md) is open.

| Tried | Runs | Result |
|---|---|---|
| The short gap, with both leaders killed at the worst moments, and one replica each | 100 seeds | 37 lost. None does now. |
| The same with three replicas each, through a takeover | 40 seeds | 2.3 s to spare, since failovers take about half their bound |
| The long gap with no standby, one replica each, and the connector killed too | 100 seeds | 0.3 s to spare. For this the simulator's dial gave way to an accepted link, as a real one does. |
| The short gap through takeovers, with random faults within the bounds | 300 seeds | No loss |
| A bank's core behind each of two pairs, which were paused, killed and stopped at 300 orders a second | 1 | Each of 3,402 payments was posted once. |
| Open Payments behind a balancer, through 24 losses of power under load | 1 | No grant or bill was exceeded. |
| A token revoked just before a takeover, or 0.4 s before | 12 | It stayed revoked. |
| A desk that calls both nodes, while a connector and a wallet had 10 takeovers | 1 | 2,125 transfers moved once each. Of 1,183 outcomes, 11 were posted twice under their IDs, and none more often. |
| A paused wallet wakes to calls that read, or accept an offer which its successor has declined | 5 | It answered none of 300, and each payment was refunded. |
| A key change that one node is not told of | 2 | It says that it is not ready, though not why. It takes over once it has the file. |
| `run.py --standbys`, seeds 2 and 3, at loads of 100 to 300 on 32 cores | 1 each | Both **failed** by late atomic refunds, and by nothing else. |

In seed 2 no connector logged a loss, so the 25 lost hops did not recur. Their record was not at hand.
Its late refunds took 2.9 s in the case that we read. That was while a notary was catching up from an old disk, when refunds on every ledger took 1 to 3 s, so the delay seems to be the verdict's and no takeover's.
Those of seed 3 came with no ledger or notary at fault, as the machine's load peaked. We did not find their cause.

**Our own mistakes.** The first aimed test lost 69 of 100, but it had slowed the notaries too. A replica asks those the time before it leads, so its failover was beyond the bound. The test now checks that bound.
Three of the 300 seeds failed at first, since the last check held on to the core of a node that was deposed just then. They now wait for each pair to come to rest, as the other seeds do.

**Not in the sum.** A leader that both announces itself and answers a greeting says twice that it leads. The client then drops the answer to its first reading, which costs up to two messages.

**Not tried.** Ranks after a real leap of a clock, and a position's limits while both nodes are active. One-way cuts and restores were left to the existing seeds.

## The state of the design

- [A later page](lost-site.md) has runs on Meridian, and what they changed.
- A waiting connector gets every change of its accounts, and repeats each claim. We have not measured what that takes off the top rate. Idle, a pair cost its ledger's replicas some 17 ms of CPU a second, with a load balancer asking five times a second.
- A connector's nodes do not share their records of parties, so everybody is a newcomer after a first takeover. Nothing checks that the two files agree.
- Open offers are posted again after a takeover, and after a crash so are the last outcomes. They keep their IDs.
- No lasting test has Open Payments or a desk behind a pair. Their tests of restarts and paused twins cover the same code.
- A wallet that takes over waits 2 s if it can reach no other wallet and some peer is missing.
