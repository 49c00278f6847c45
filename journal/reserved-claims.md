# Reserving time for claims

**Problem.** Members shared a ledger's lane for claims equally. So 24 of them together could make an honest connector's claim late, and rob it.
No weights mend that, since each further member makes every share smaller.

**Decision.** A ledger reserves one claim for each universal escrow when it is prepared, refuses escrows beyond what it can claim in time, and serves
reserved claims by expiry. [docs/ledger.md](../docs/ledger.md#reserved-claims) has the rules and the argument.

`TestManyMembersRobAConnector` gives the time from the thief's claim to the connector's, which has 5.8 s. The other members park real escrows that expire just
before the connector's, claim those truly or falsely, and then repeat claims without end. A quarter of them do it on the outgoing ledger.
Each figure is one run on real processes, with the attackers on the same cores.

| Members | Cores | Before | 8,192 a second | **8,192 in two seconds** |
|---|---|---|---|---|
| 64 | 8 | **robbed**, twice of two | 1.4, 2.3 and 3.1 s | 0.8 s; 0.7 s on six cores |
| 64 | 2 | | 5.3 s | 1.2 s |
| 200 | 8 | | 3.3 s | |
| 400 | 8 | | | 4.5 s |

## The options

| Option | Why not |
|---|---|
| No urgent share for repeats | It stops the first form of the attack, but not members who park real escrows. Not built. |
| Date a claim by its arrival | A new leader knows no dates, and an unread socket has none. Worse, the outgoing escrow could then execute after its expiry, which takes that time from the connector. Not built. |
| Shares in proportion to reservations | A share shrinks as its claims are served, so the last ones wait longest. It is kept only for reading links, where order cannot be chosen. |
| Expiry alone, with no turns | A burst of parked claims would delay every honest one that expires later. So a reserved claim waits in both queues, and the first to reach it takes it. Not built. |

**The capacity was our wrong guess.** We took the connector's own bound of 8,192 a second, and expected a leader to take 20,000 claims a second. A log of its entries
showed 10,000 to 14,000. One false signature spoils a batch, so 2,048 claims took 120 ms to check. We then tried 4,096 a second (0.6 s with 64 members), but that lets one
customer have only 1,024 with one deadline, which is half of what a connector takes. Periods of two seconds have the same rate and keep the burst. They cost the connector about a second more of its gap at worst.

An escrow's place is free again once it settles. A payer whose payments are claimed within a second can therefore make 4,096 a second on one ledger, if it is alone there.

## Three other things grew with the number of members

- **A round** gave every sender 2 ms, and the leader makes an entry only between rounds. All turns together now take 16 ms. The reading of backlogs is bounded in the same way.
- **The index of executions,** which a connector reads after a failover, was shared equally too. With 40 other readers ten pages took 67 rounds, and they now take 27.
- **The connector's window** of 4,096 claims could be full of claims that the ledger was rightly in no hurry to serve. Pressing claims now go past it.

## What remains

- A ledger cannot know which link has a claim in it until it has read that link. Its favour is in proportion to the escrows that fall due, so a connector that has few of them
  and a full window of other commands in its link still depends on its turn. We estimate 40 ms for each flooding member, and did not build that attack. A standby has no such commands.
  A link for claims alone would mend it.
- A ledger that lies can have a standby, or a connector that has just started, spend an escrow's reservation on a false signature. The true claim then takes an ordinary turn.
- Members can fill the room for a period, and others' universal payments to connectors are then refused beyond the reserve, which is eight at a time for each payer's key. Nobody loses money by that.

## Two smaller gaps

**Held dust lengthened its payee's start.** A stream was live only after every held escrow. It is now live after the watcher's own, and says up to which cursor older ones
may still come. That number matters: a connector must not take an old escrow for a new one, since it may have forwarded it. The answer to a bar still waits for all of them,
or a wallet could decline a payment that it had accepted before it restarted.

**A slow reader could frame its payer,** by having the ledger refuse escrows to it. The new refusal above would have been a second way. We considered refusing only a payer that sends
faster than a fixed rate, but two wallets' dust through an honest connector reaches any rate that protects a payee. So the ledger now shows the refusal to a probe, and the sender avoids only that succession of two parties.
It takes the best route without either, and not the payer's side: a payer could otherwise raise every quote by flooding all its payees but a dear accomplice.

## The sum, and which claims may pass

The rules are numbered as in [docs/ledger.md](../docs/ledger.md#reserved-claims).

**Why the bound holds.** Take a reserved claim that the leader has read *s* seconds before its escrow expires. Only two things can go before it: the rest of each entry, which has a fixed size,
and reserved claims that expire no later. Those escrows are spread over at most ⌈*s*/2⌉ + 1 periods, so by rule 1 there are at most 10,240 × (⌈*s*/2⌉ + 1) of them, and by rule 2 each brings one claim, true or false.
New ones replace them at under a fifth of the rate at which they are taken. So if the ledger gains on its reserved claims at *r* a second, this one is in time whenever *r* × *s* > 10,240 × (⌈*s*/2⌉ + 1).
The number of members is nowhere in that. A replica on a crowded machine takes 10,000 to 14,000 a second when false claims spoil every batch of signatures. At that rate a connector needs 2.2 to 3.1 s of its gap, which is 7.25 s at the usual bounds. A ledger on a slower machine must publish a longer `commit_ms`.

**Only a claim that earns time may pass.** Any other would be in the way of those that do. So a claim is *pressing* only while the incoming ledger is known to hold its escrow,
and only once that escrow is due there. No other ledger has a say in either.

| A connector or a standby hears of an execution, and | Its claim |
|---|---|
| is following that forward | waits in the outgoing ledger's queue, by the incoming escrow's expiry. |
| the incoming ledger has shown the escrow, or given notice of it | is *proven* if the signature is good for that escrow's payment. Each escrow has one such claim, in a queue that no other ledger can fill or close. |
| the incoming ledger has lately shown it as settled | is not made. |
| no ledger has shown it | is *hearsay*, and goes to every ledger that might hold it. It is never pressing, but is proven as soon as the escrow is shown. |
