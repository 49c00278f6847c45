# Tolls, so that a late network is not asked more

**The problem.** After one stall of the disk, `meridian` at 120 million an hour stayed late for half a minute, with a healthy disk and idle cores.
A payment holds its connectors' money for as long as it takes. So [lines of credit](lines-of-credit.md) filled, wallets asked connectors first, and the questions made payments slower still.

**The decision.** A wallet gives each edge a **toll**: the time that it is taken to cost to use the last of a line there, or to ask. One search then weighs each hop's toll against its price.
A no for want of room puts no other connector in doubt, and each payment that a sender makes shortens the doubt of it. [The manual](../docs/liquidity.md#lines-of-credit) has the rules.

| Questions to connectors for 1,000 orders, on `small` with three full cores | Before | Now |
|---|---|---|
| **All** | **128** | **16** |
| The payment is a large part of what the connector has free | 74 | 0.5 |
| The connector is in doubt, after refusing an unasked payment | 34 | 1 |
| An earlier round met a no | 13 | 6.5 |
| The line is full | 4 | 0.3 |
| The sender is in doubt | 3 | 8 |
| Reads of a sender's balance, beside those | 8 | 2.5 |
| Second attempts and further rounds | 3 | 1.7 |
| Price above the cheapest route's | 0.026% | 0.024% |

Half of the wallets ran each version, and then they changed places on the same seed. So both versions met the same connectors and the same delays. There were 16,700 orders for each, and the medians were 508 and 616 ms.

## How we knew

We counted the reason for each question in a run on 32 quiet cores. A row is 8 s, and the disk stalled in the third.

| For 1,000 orders | Full line | After a no | Sender in doubt | Large | Connector in doubt | Noes |
|---|---|---|---|---|---|---|
| Prompt | 6 | | | 4 | | |
| Prompt | 6 | | | 5 | | |
| The stall | 30 | 18 | | 9 | | |
| Late | 199 | 134 | 21 | 20 | 14 | 29 |
| Late | 252 | 137 | 64 | 29 | 8 | 30 |
| Late | 87 | 27 | 81 | 13 | 7 | |

Over nine questions in ten heard a yes, so there was money. Three things made them:

- **The search for a surer route was all or nothing.** It wanted room on every hop. If one link had none, or the payment was large for it, the search failed. The payment then took the cheapest connector on *every* link, and those are the fullest.
- **One no made a payment ask its whole next route.**
- **A busy sender meets a full connector soonest,** and was then asked about for 30 to 60 s. So that column grew while the others fell.

## What each change gains

These have two versions side by side too, on `small-universal`, where lines are shorter. They are for 1,000 orders.

| | Before | Tolls for a full line and for doubt |
|---|---|---|
| The line is full | 72 | 0.6 |
| The connector is in doubt | 128 | 8 |
| The payment is large | 70 | **137** |
| The connector has been silent | 5 | **22** |

**A wrong guess** was that a large payment is worth its question. With no toll for it, payments left a crowded connector for one that was nearly dry, where every payment counts as large. A question now costs two beats whatever its reason, and the first table has that.
A connector that sleeps or is silent has no such toll. It would never be used, and so never be heard from.

The rules for a no and for senders were not measured alone. Each has a test that fails without it. The doubt of senders is rare in the first table, and its rise there is unexplained.

On 32 quiet cores, in single runs with others' changes too, `meridian` at 120 million had 0.04 packets of `Propose` a payment through a stall of its disk, where it had had 0.25.
`universal` paid 98% of 110 million with 0.11 such packets, where it had paid 84% of 108 with 0.38.

With all but four peers asleep at first, `small` opened 6,844 and 6,957 links, and 6,925 without tolls. So they do not wake more connectors.

## What it costs

A sender pays up to 0.2% more for a hop on a busy network, at the default `urgency`, where it paid up to 0.1%. On average it pays no more, since a hop that has room now keeps its cheapest connector.
A quiet network keeps no beat, so a large payment there still asks the cheapest.

A griefer can end the doubt of itself with thirty payments to another ledger. It must still show its money before it is proposed, and a connector's own limits are unchanged.

**`world`, `rush` and `grief` were not run on real processes for this change.** The simulator's tests of distance and sieges pass. Over a distance the search adds questions' round trips up, though they overlap, so it may miss a route that the old one found.
