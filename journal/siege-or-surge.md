# A siege that passed for a surge

**Problem.** On 32 quiet cores, `fresh` (seed 41002) paid 98.555% of besieged payments against a mark of 99%. 701b10d5 paid all. On a slower machine only half were paid.

**Cause.** The connectors' rationing was as it had been. The new [gate](overload.md) took the griefer's orders for a surge, and refused honest ones with them as `busy`.
Only the receiver's wallet knows that an order is prompt, and the gate refused before anyone had asked. The old wallet took every order, and asked afterwards.

**Decision.** The refusal waits for that one question, and prompt orders have a backlog of their own. Nothing is written meanwhile, and the key stays free.

| Simulated: of 300 honest payments beside 16,800 hostile ones | Before | In the same queue | Counted only outside the window | **In a queue of their own** (within 1 s) |
|---|---|---|---|---|
| Money runs out, with links of 5 ms | 75 | 300 | 300 | **300** (299) |
| The same with 20 ms | 38 | 297 | 296 | **300** (277) |
| The hub's CPU runs out first | 74 | 300 | 300 | **300** (292) |
| The connector's does | 34 | 256 | 288 | **300** (267) |

Each column adds to the one before. The last two also had 50 payments a second to another ledger. The test is `TestAGriefersNewAccountsDoNotHaveMerchantsPaymentsRefusedAsASurge`.

## On real processes

These are single runs of seed 41002, on 16 cores of a busy machine. There the whole workload has a median of 400 ms before the siege begins. The *light* one has one replica for each ledger, and no slow receivers during the siege.
The *near* one also keeps only the payments to and from five of the besieged corridors' ledgers, which include all the griefer's and all the besieged.

| Workload | Code | Besieged paid, of 2,215 | Within 1 s | Honest paid |
|---|---|---|---|---|
| Whole | 2ad1b935 | 49.9% | 33.0% | 95.7% |
| Light | 2ad1b935 | 6.6% | 5.4% | 91.7% |
| Light | This | **97.0%, a miss** | 95.6% | 100% |
| Light | With half the window as the second backlog, which we did not keep | 96.5% | 88.9% | 99.99% |
| Near | This | 100% | 100% | 100% |

In the first two, 1,110 of 1,110 and 2,064 of 2,068 failures were refusals at the door. The 67 of the third were too, all in the siege's first 5 s. The code of the last three also has the throttle of 0bfbf5cb, as has every column of the first table.
We did not have the history of the run on 32 cores, and have not repeated that run. `fresh-wide` was not run, and nor was `surge` on real processes.

## The rules

- The second backlog holds 16, and a quarter of the window or what is free of it. Destinations share it, since a hostile wallet calls all its accounts automatic. A payment counts there while it waits for money too.
- The two queues take turns. In a simulated surge of which half was prompt, 4,959 prompt payments were paid and 3,029 others, 93% of them within a second.
- A wallet asks 1,024 questions after the last yes, and then 16 a second. So a surge in which nobody accepts automatically costs hardly any.

## Wrong guesses

- *The griefer gets more money locked.* The counts of `no_liquidity` suggested it, but they are nearly all the griefer's own failures. Read the failures by class first.
- *The gate knows a siege when it sees one.* It knows only once connectors are full. That took 1.3 to 2.3 s in the simulator, and refusals began after 0.4 s.
- *Keeping only the attacked wallets' own payments makes a cheap copy of the workload.* Nothing then flows back, connectors run dry, and both releases pay under 90%. That did show an old fault: a prompt payment failed at once
  if one connector on its route was full and another dry. It now asks the full one again on another route. We did not measure that change by itself.

## What is left

A payment that waits for its receiver can be refused in a siege's first second or two, even on another corridor ([bug 2140](bugs/2140-a-siege-begins-as-a-surge.md)).

## Two other workloads, when shortened to 50 s

**`flood`** is no longer the same attack. Wallets left the flooding notaries' committee within 3 s. The next flood came 2.4 s after that one, before those notaries were ready again, and so fell on a committee that nobody used.
That would give one `attack_missed` for each, and both releases had two. At 400,000 an hour we saw the miss in the escrows, but the audit did not ([bug 2141](bugs/2141-a-flood-can-miss-unnoticed.md)).
That run also missed the last flood's mark, with 93.6% within a second, and so the whole run's. The generator now refuses under 150 s. That figure is derived, and was not run.

**`brink`** fails for the product's sake, and not the shortening's. Its breaches follow the restart of all 40 wallets, and that event alone, at its full length, still gave them at 400,000 an hour.

| Code | `timely_unpaid` | The last wallet was ready after |
|---|---|---|
| 701b10d5 | 494 | 8.6 s |
| ab5910c1 | 630 | 10.6 s |
| Answers no longer wait for price lists | 120 | 3.3 s |

The first two runs also had a cut 6 s after the restart, and a busier machine, so **the table does not show what the change gains.** `TestARestartedWalletTakesAnAcceptanceBeforeItHasEveryonesPrices` fails without it.
The rest is [bug 1500](bugs/1500-restarted-wallet-misses-timely-accepts.md).
