# Lines of credit in place of proposals

**The problem.** On a busy network 77 to 93% of payments had a round of proposals, and about 1% heard a no. That was a third of a payment's messages, a round trip of its latency, and with `Room` 4.2 of the 29 packets that a payment took on `national`.
An earlier trial simply stopped asking. Its retries ate the saving, and p99 went from 814 to 1,209 ms.

**The decision.** A connector tells each wallet a **line**: how much it can expect to have under way through an account, its present payments included. A wallet sends unasked within its line, and from two thirds of it takes another connector if that costs the sender little. [The manual](../docs/liquidity.md#lines-of-credit) has the rules.

| `small`, 20 to 22 million an hour, 12 s, ten shared cores, one run each | Payments that ask | `Propose` a payment | `Room` a payment | Second attempts | Extra price | p50, ms |
|---|---|---|---|---|---|---|
| Before | 77% | 1.37 | 0.17 | 69 | | 286 |
| Lines at the newcomers' limit, and another connector only when one is full | 41% | 1.03 | 0.41 | 698 | 0.015% | 628 |
| That, excusing 1 late no in 32; lines at 35% of what is free, where the limit is 60% | 28% | 0.71 | 0.28 | 114 | 0.022% | 626 |
| The same at 45% | 13% | 0.25 | 0.24 | 62 | 0.017% | 420 |
| Another connector from two thirds of the line; lines at 60% | 13% | 0.18 | 0.25 | 101 | 0.040% | 593 |
| The same at 50% | 1.3% | 0.017 | 0.21 | 23 | 0.024% | 404 |
| **That, with deep cuts** | **1.5%** | **0.021** | **0.13** | **20** | **0.025%** | 386 |

The medians follow the machine, whose speed changed from run to run, and are given because money is held for as long as a payment takes. A slow run is a harder test. The rows at 35 and 45%, and at 60 and 50%, are therefore not clean comparisons.

**What it costs.** Senders pay 0.025% more on average on that network, where fees are about 1%, because 44% of payments pass over a cheapest connector that is near the end of its line. On `meridian` at 10 million it is 0.007%, and 20%. An order with `urgency` zero never does so.

## Why the old shares were zero

A log of every decision showed that the median payment was 0.08% of the connector's free money, and that the share which the wallet had been told was zero in most of the proposals. Four cautions had multiplied:

- The share was the room under the limit for heavy parties, 35%, though 99.5% of payments were judged as newcomers, at 60%.
- It was what was left after the wallet's own payments, and the wallet took those off again.
- It was rounded down to a power of two, and raised only when it had tripled.
- A payment had to fit twice over.

A line counts what the wallet holds already. It is then a part of the account less what others hold, and does not move as the wallet's own payments come and go. The wallet counts each attempt from its first escrow to its end, and takes up those of an earlier process as it finds them.

## Wrong guesses

- **That honest lines were enough.** The cheapest connector on a link is used until it runs dry, so it lives at its limit, and any rule that asks near the limit asks all the time. The load has to move to the next connector before that.
- **That a late no is rare enough to punish.** One made the wallet ask that connector for 10 s, and ask everybody about that sender for 30 s. Busy senders are few, so 696 late noes caused 64,000 proposals. A connector now earns one excuse for every 32 payments that it carries.
- **That lines need dividing among wallets.** Each is offered all the room that the others leave. A sixth of the limit is kept back for what is on its way when lines are cut.
- **That a quiet corridor's room was that of the origin's bucket,** a 32nd of what is free. Its own limit fills first, so it is an eighth.
- **That a line could be a third out of date for any connector.** With its limits off, that is more than it has. Three of 300 simulated markets quoted a payment that then failed. A line is now cut as soon as one payment within it could be refused.

## News of room

`Room` was then the larger cost, since every wallet that watches a connector hears of each of its accounts. On `meridian` at 10 million an hour, for 25 s:

| Rule | `Room` a payment | Payments that ask | Second attempts |
|---|---|---|---|
| Cuts go to half of the true line. A wallet that uses little hears only of a fall by a third. | About 0.6 | 8.1% | 48 |
| Also, a rise must last for 5 s, or 20 s for an idle wallet, or be earned by 32 payments | 0.33 | 9.4% | 46 |

Two fifths of what is left is the first halving of each account's free money, told to every watcher. Three quarters of the questions are about payments of over a 32nd of an account.

## Silence and lateness

A wallet used to ask any connector that had shown no life for 0.8 s, which on a sparse network is most of them. For an atomic payment it now sends, and asks only once a payment to that connector has gone quiet. So each wallet loses one attempt to a dead connector, where it used to lose a proposal's 0.75 s.

A connector also refused an unasked escrow while either ledger was slow. For an atomic one that protected nothing, and the refusal had to wait for a `Void` on the same ledger. It now carries those, and still refuses proposals, early locks and universal payments.

When `regional` collapsed on 32 cores, `Room` was its commonest packet, at 18,700 a second. We take that to be ledgers that were slow by fits, with each fit told twice to every user of the account. A wallet now hears of a short pause only if one of its payments meets it, and does not ask a paused connector again for 2 s. That change was not measured by itself.

## Griefers

`grief` passed at 2 million an hour, with 99.4% of honest payments paid in the worst 10 s. `fresh` was run three times for 30 s, on ten shared cores:

| | Besieged payments paid | Within a second |
|---|---|---|
| Before | 99.3% | 94.5%, which fails |
| With lines, and a log of every decision | 97.4%, which fails | 93.9%, which fails |
| With lines | 99.7% | 97.0% |

In the simulator's siege of a connector that is short of CPU, two of three further seeds had 1 or 2 of 300 honest orders refused at the wallet's door, where none were before.

A griefer's small payments go unasked up to 33% of an account, where they went to 13 to 26%. The connector's own limits are unchanged.

## What stands in the way

Money is held for as long as a payment takes. So when payments take three times as long, lines fill and wallets ask again: `meridian` at 110 million, with one ledger far behind, had 0.58 packets of `Propose` a payment. Two changes were written and pass the simulator, but were never measured, and so were left out:

- When every connector is past two thirds of its line, take the last of another line before asking the cheapest.
- After a no for want of room, ask only the connectors that are in doubt, and not the whole route.

[Tolls](tolls.md) have since done both.
