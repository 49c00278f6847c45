# 3641. A ledger that is flooded on a machine with no CPU left keeps changing its leader, and a claim is late

- State: fixed
- Class: A
- Takes: five attackers that share eight cores with the 470 nodes that they flood
- Found by: a benchmark
- Tests: `TestAStarvedLeaderUnderAFloodKeepsItsPlaceAndTakesClaims`, `TestAnOverdueRoundEndsWithWhatIsFavoured`, `TestAFewClaimsOvertakeOnceTheyAreOverdue`, `TestAFloodOnAFullMachineCostsNoConnectorMoney`

**How it showed.** In two runs of `flood --seed 7 --seconds 150` on eight cores, a connector lost one universal payment, and logged it. The news and the claim took 19 and 15 s, and had 13 and 11.
Both were in the last phase, when all attackers work together, and on the ledger that its own wallet floods. The first run shared its cores with a build, and had [longer rests](../credits.md) between rounds. The second had neither.

**In short.** That ledger ran far outside its published bounds, and then took no claim through two elections in a row. The rules that allowed this are those of f2ee2c13.
But newer code settles later in this flood, and that is unlikely to be noise. **It may be a regression, and no commit has been shown to be the cause.**
The next four sections come from both runs' logs, the second run's history and the code. Times are in seconds from a run's start.

## Why the leader kept changing

A leader's rounds had grown about as long as its followers' patience, which is at most 1.3 s since [bug 861](861-starved-failover.md). A leader sends its heartbeats from those rounds.

- From 126 to 139 s of the second run, the flooded ledger's entries were 0.54 s apart at the median, and up to 1.35 s. They had been 0.07 s apart at the start, and a ledger that nobody flooded kept to 0.09 s. It publishes 0.25 s for a commit, and its changes reached the benchmark up to 3.5 s after their stamps.
- Replicas lost a leader and then heard the same one again 14 times in the first run, and 17 in the second. So the leaders were alive and slow.
- The lead changed five times in the first run and four in the second. That began at 115 and 101 s, before the last phase, while only notaries were flooding. Of the other ledgers, one changed its leader once, in the first run.

An election cures nothing here, since the flood follows the lead. We did not measure how much of a round was work, and how much was a wait for a CPU.
**We do not know how many elections older code had.** Only the summaries of those runs were kept, and they do not count elections.

## Where the time went

The second loss was one of the attacker's own payments, which it sends round a loop while it buries the connector in dust.

| Time | Leader | What happened |
|---|---|---|
| 135.3 | Replica 0, term 3 | The outgoing escrow executes. |
| 136.9 | | The connector makes its claim, with 9.5 s left. It is not yet *pressing*, so it takes its place behind the connector's other requests. |
| 137.9 | | Two claims for the same entry of the outgoing ledger execute. They expired 0.4 and 0.8 s sooner, and so had left first. |
| 138.9 | | This leader makes its last entry that changes an escrow. The claim becomes pressing only now, about 7.25 s before its expiry. |
| 138.9 to 142.8 | Replica 0, then none | Nothing is logged. Term 4 elects nobody. |
| 142.8 to 145.9 | Replica 2, term 5 | One entry refunds 13 expired escrows. No caller's command takes effect. |
| 145.9 | Replica 1, term 6 | The incoming escrow expires at 146.4, and this leader's first change refunds it. |
| 148.1 | | Callers' commands take effect again. The connector has its answer at 150.0. |

So **no caller's command changed an escrow for 9.2 s**, where the ledger publishes 1.5 s for a failover. That covered all the time for which the claim was pressing.
By the code, a new leader refunds at once, while a claim needs several of its rounds: it announces itself, reads the repeated claim, has a majority confirm the time, and commits. The record cannot show whether the claim first waited in the connector's window or unread at the leader.

The first loss was an honest payment, and its history was not kept. The outgoing escrow executed at 136.2, the claim was pressing from 142.0, and the escrow expired at 149.3.
The lead changed at 137.8, 146.8 and 148.7. The leader of those nine middle seconds was itself given up three times by a follower, and answered an earlier claim of this connector after 11.5 s. So **being pressing for nearly 5 s under one leader was not enough**, and we do not know why.

## Why the origin did not claim

In the second loss the origin was the attacker. In the first it was honest, and it logs nothing about claiming, so it may have tried.
It could hardly have helped. Its claim goes to the same leader, and has none of the time that is reserved for the payee's. An origin covers for a stalled connector, and not for a stalled ledger.

## Whether it is a regression

| Code | Payments lost | Claims over half of the gap | The slowest | Escrows held too long | The latest settlement | Paid a second in the last phase | Connectors' CPU |
|---|---|---|---|---|---|---|---|
| f2ee2c13, with only the data's revision 4.3 | 0 | 15 | 4.4 s | 193 | 2.8 s | 246 | 156 s |
| The same | 0 | 0 | | 13 | 0.7 s | 292 | 150 s |
| The commit before the credits | 0 | 42 | 6.9 s | 345 | 3.4 s | 109 | 186 s |
| With credits and longer rests | 1 | Not counted | 19.8 s | 1,535 | 13.7 s | 152 | 176 s |
| With credits | 0 | 74 | 9.0 s | 719 | 10.4 s | 169 | 176 s |
| The same | 1 | 51 | 13.1 s | 900 | 9.2 s | 172 | 182 s |
| With credits, and no longer target on a starved machine | 0 | 37 | 9.2 s | 1,038 | 9.2 s | 102 | 185 s |

Two losses in four runs, against none in three, prove nothing. But the other columns show two steps, and the runs were interleaved: the best of the old code came between the two plain runs with credits.
**Payments fell, and connectors' CPU rose, before the credits. Settlements became late with them.** Against that, the last phase alone, for 21 s, paid 61% with credits, 42% just before them and 41% at f2ee2c13, and was least late with credits. These are single runs on a machine whose speed kept changing.

| Change | What the code and the record say |
|---|---|
| Elections, pacing, a round's turns, the order of claims, and the flood itself | These have not changed since f2ee2c13. |
| Credits | They are the first suspect for the lateness, by its timing alone. They did not add to the payments under way: fewer were open in the last phase. One guess is that the old gate relieved the notaries, since it held orders back while they said that they were behind. |
| The connector's file of signatures | It is the likeliest cause of the connectors' extra CPU. Each round with a universal payout opens and writes a file, and connectors made 0.42 syncs a payment in the first run. No claim waits for it, and the whole rise is 2% of the machine. |
| Waiting for any mix of obstacles | Orders that ended as `too_little_time` rose from about 50 to 300 or more before the credits. That this change did it, and that waiting orders add load, are guesses. |
| Carrying overdue verdicts | It can put 256 reads ahead of a claim that is not pressing. But the connector had paid out on none of the 678 pieces of dust that were overdue, so it probably made few or none. |
| Runs' marks, counts, shortages and the log's queue | Nothing in the record points at them. The first is one write at a start, and the second is a few additions for each message. We did not read the last two closely. |

## The cause, measured

The last phase of `flood` on the small network, on three cores, shows it in 40 s. We timed the parts of every round of over 300 ms.
The flooded leader had about a twentieth of a core. Its longest round took 1,865 ms, of which 84 were its own work: 1,260 went on its inputs and 582 on the round's end, when it logs, applies and reads.
So no input was dear. A round's work was bounded in bytes and escrows, for a whole core, and nothing bounded it by the clock. A round also has only one tick, so a slow leader sent heartbeats in every other one.

## The fix

- A replica's turns end once its next tick is due. It then still reads the pressing claims, and a little from the other replicas.
- After a long round a replica puts less into the next: smaller entries, fewer reads and shorter pages, down to a sixteenth. Reserved claims keep their whole part of an entry. On a starved machine it begins with a fifth, so a new leader's first rounds are short too.
- A tick that comes late sends heartbeats.
- A connector with under 16 claims unanswered presses each once its answer is overdue.

Followers are no more patient than before, so [bug 861](861-starved-failover.md) stays fixed.

| Run | Code | Elections on flooded ledgers | Longest round | Warnings of a claim over half its gap | Lost | Latest settlement |
|---|---|---|---|---|---|---|
| Small, three cores, seed 7, 36 s | Before | 2 on one ledger alone | 1,865 ms | 28 | 0 | 5.1 s |
| | After | 0 | 919 ms | 0 | 0 | 3.1 s |
| The same, seed 8, 60 s | Before | 5 | | 35 | 0 | 8.4 s |
| | After | 0 | | 8 | 0 | 3.6 s |
| `flood --seed 7 --seconds 150`, eight cores | Before, two runs | 5 and 4 | | | 1 and 1 | 13.7 and 9.2 s |
| | After | 0 | | 0 | 0 | 17.8 s |
| | After, with the beat and later credits | 0, and one [handover](../laggards.md) | | 0 | 0 | 2.4 s |

These are single runs. All but the last pressed up to 256 claims, and not 16. A portion of at least an eighth, for rounds over 300 ms, did no better in one run.

**What remains.** With a twentieth of a core the slowest claim still took 3.5 s at the leader, and 99% took under 1.7 s. A third went on having a majority confirm the time, and most of the rest on the commit.
Such a ledger is outside the bounds that it publishes, and its refunds are late. A claim that came with less than that to spare would still be lost, which is [bug 2406](2406-a-starved-connector-loses.md).
Give a ledger's replicas processors that its peers cannot use. A ledger that cannot have them should publish a longer `commit` and `failover`.

A new leader must not put off expiries to wait for claims: the time would come out of the previous connector's gap, as in [bug 2142](2142-a-hop-stamped-before-its-incoming-escrow.md).

**On 32 cores,** which `flood` is meant for, it never showed. Seeds 7 to 9 ran for 150 s, by turns. No run lost a payment, or had a claim take half of its gap. Each failed with one `attack_missed`, before and after.

| Seed | p99 at f2ee2c13 | At 52039184 | Bystanders within a second in the last phase | The cores' wait for their host |
|---|---|---|---|---|
| 7 | 1,009 ms | 1,249 ms | 97.8%, then 91.5% | 1,001 s, then 636 s |
| 8 | 1,576 ms | 1,202 ms | 97.8%, then met | 396 s, then 2 s |
| 9 | 417 ms | 393 ms | Both met | 4 s, then 2 s |
