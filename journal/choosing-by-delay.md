# Choosing by delay

**Problem.** Wallets took the cheapest route and any running committee, wherever those were. On `world` that adds about 100 ms to a payment. With a dead or lying notary, every verdict goes through the log, at twice the floor or more.
Whoever is asked for its own delay gains by lying, and a busy machine looks like a distant one.

**Decision.** Ledgers and wallets list the delays that they wait for. A wallet adds them up along a plan's critical path, weighs that against the price by the order's `urgency`, and founds a committee that is nearer or whole when that pays.
It checks the figures against its own clock, and charges a party twice its excess. [The protocol](../docs/protocol.md#choosing-by-delay) has the rules.

These runs had one machine with 8 cores for all 470 processes. That is too few for `world` at its own rate, so they use 300,000 payments an hour, for 40 or 45 s. The faults begin after a second or so, and
the distances at the first payment, so the first seconds, in which wallets measure and move, are 10% of each run.

| In ms | Floor, p50 and p99 | Whole run | After the first 10 s | Committees |
|---|---|---|---|---|
| `world`, seed 38 | 495; 1,045 | 514; 1,116 | 510; 1,072 | 2 |
| `world`, seed 47, for 30 s, with the final rules | 490; 1,030 | 529; 1,127 | 517; 1,084 | 3 |
| `world-dead`, seed 42 | 490; 1,045 | 542; 1,506 | 541; 1,104 | 2 |
| `world-lying`, seeds 37, 41 and 44 | 490 to 495; 1,025 to 1,030 | 534 to 554; 1,590 to 1,866 | 528 to 542; 1,094 to 1,118 | 4, 5 and 2 |
| `world-dead`, seed 49, with the final rules | 490; 1,025 | 558; 1,575 | 544; 1,107 | 4 |
| `world-lying`, seed 48, with the final rules | 495; 1,030 | 592; 2,428 | 579; 1,177 | 7 |
| `world-random`, seed 43 | 541; 1,224 | 600; 1,654 | 565; 1,312 | 3 |
| `world-books`, seed 36, at 700,000 an hour for 30 s | 600; 600 | 624; 989 | 622; 672 | 1 |

Wallets have left a faulty committee after 4 to 8 s. Until then the median is 1.0 to 1.5 s. All these runs met their marks, which begin at about 3 s. Counting those first seconds too, seed 48's slowest 1% is over twice the floor. Unless a row says otherwise, it was run before the last change under "Load passed for distance".

## With too little CPU

At 700,000 an hour the same machine uses 6.5 of its 8 cores, and version 1 used 5.7. Each process wakes for almost every message, so the cost hardly falls with the rate.

| Whole run, p50 and p99 in ms | Version 1 | Now |
|---|---|---|
| `world` at 700,000 an hour | 972; 1,790 | 586; 1,440, which missed its mark for the slowest 1% by one payment. 690; 1,441 while being profiled. With the final rule for a rise, 815; 1,619 and 703; 1,410, and with 15 ms in that rule, 765; 1,457. All these failed. |
| `world` at 2 million | 1,301; 2,381, with 89% paid | 1,626; 3,708, with 93% paid, and eight committees. This was before the changes under "Load passed for distance". |
| `world-lying` at 700,000 | | 810; 4,424, which failed. The ledgers had forgotten who voted by the time that the log decided, so they now take the roll after 0.8 s. |
| `world-random`, seed 35, at 700,000 | | 712; 2,043, against a floor of 1,097 and 1,304, which failed for the slowest 1%. |
| `world-universal` at 700,000, seed 23 | 893; 1,888 | 714; 1,550, or 0.80 of the median. With proposals still in, 773; 1,705. |
| `world-universal` at 2 million, seed 11 | 1,084; 2,188 | 935; 1,872, or 0.86 |

Universal mode's aim of 0.75 is out of reach on these ledgers: [the sum of its delays](protocol-2.md) is 680 ms, which is 0.76 of 893. Connectors' places now add 2 ms to its mean.

## Load passed for distance

This was the wrong guess that cost most. We expected the least of several samples to ignore load. On `meridian`, in one machine room at the limit of those 8 cores, it did not, and each mistake made the load worse.

| Rule | `meridian` at 4 million an hour, seed 40: paid, p50 in ms, committees |
|---|---|
| A rise counts if four samples are higher by more than they differ. Payments spread over equal committees. | 99.5%, 530, 1 |
| The same, but a rise must also exceed 20 times the node's wait for a CPU, and a ledger that waits over 2 ms accuses no notary | 66%, 3,154, 17 |
| Payments share one of equal committees, each founding waits twice as long as the last, and nobody is accused while all the votes are slow | 44%, 6,087, 2, and 1,475 breaches, nearly all of escrows held too long |
| A rise counts only if the lowest three samples agree to within 5 ms. Short estimates do not loosen the admission window, and consents must save more under load. | 95.6%, 960, 1. It recovered after 8 s, and 1% of escrows had consents. |
| The same, within 15 ms | 78%, 1,614, 1 |
| Version 1 | 99.5%, 308, 1 |

Each row is one run at the edge of a collapse, on a later commit of everything else as well, so the table shows what went wrong and not what each rule is worth. Three loops were at work.
A starved notary was listed as missing, and its replacements split the batches and starved more. The queues of a saturated machine are long and fairly constant, so they were listed as distances of 300 ms.
And the admission window, which had just learned to leave distance out, then took the overload for distance and stayed open. A node's own wait for a CPU is a poor guard, since the quiet nodes wait little and measure the busy ones.

## Other choices

| Question | Choice | Why |
|---|---|---|
| Does a wallet measure connectors? | No. It adds its distance from a connector's ledger to that ledger's from the connector. | It would be 12,000 more links on Meridian. Echoes on the other 3,600, every 4 s, already seemed to cost over a third of a core, so they now go every 10 s. The sum is exact for a connector beside either of its ledgers. |
| Who signs a ledger's figures? | Its leader, and its wallet passes them on. | A hub's wallet could otherwise favour a connector, and every wallet would otherwise need links to every ledger. |
| A search on the true critical path? | No. One search is by price and one by summed delay, and the two results are compared on their critical paths. | Overlapping hops make the delay a maximum, and each ledger would need a frontier of ways. |
| A cache of routes? | No. Only the graph and each ledger's figures are kept. | A search of Meridian takes 23 µs, under 1% of a payment, and fixed fees make the best route depend on the amount. In one machine room there is one search, however many committees run. |
| Charge the least excess of eight payments, as designed? | No: the lower quartile, less the median of payments without that party. | One prompt payment in eight cleared a liar, and under load every connector in use was charged. Tests show both. |
| Charge a slow notary by the wallet's clock? | No. Ledgers count a late vote as missing. | The clock shows only that one of seven is slow, and just 8 of the 120 committees of ten leave out two given members. |

In the tests, a connector that is 30 ms slow, or 400 ms further than its echoes, keeps under 2% of a wallet's payments over 20 minutes. So does a ledger that understates its commit by 300 ms. These use the real market with
made-up timings. No such liar has been run on real processes.

## Timeouts

The admission window took any payment of over 600 ms for overload, a connector had 500 ms to forward wherever it was, and the wait for a withdrawal was a second. All now add measured delay. A detour round a cut ended only if the
direct route answered within 250 ms, which across an ocean it never did.

These are still constants. They are enough for `world`, and would want deriving for round trips beyond half a second: the 2 s for which a connector holds a proposal and the second that it holds against nobody; the receiver's 500 ms margin before a deadline;
the ledger's 500 ms between repeated questions, where too early only costs messages; and the replicas' election timers.

## What is left

- With only 3f+1 trusted notaries there is nowhere to move, and lying members made the log take 3 to 5 s on the crowded machine. [That has since been shortened.](faulty-notaries-far-apart.md)
- Committees do not retire, so each replaced one keeps its seats. After twelve, a wallet stays with the least bad.
- A member that votes, and withholds only its leaves as carrier, is never listed.
- A wallet scores a route as if every hop could lock at once. An order that must go hop by hop may get a slightly slower route than it could have.
- On a saturated machine wallets learn distances slowly, and a fifth or more of the escrows lock hop by hop. The echoes at the start of a burst also come when CPU is scarcest.
- For its first second a wallet has no figures, and quotes a delay from the published bounds, which can be ten times too long.

## The thresholds

Numbers marked † are our nodes' policy.

A round trip is measured with an `Echo`, whose number is random, so that it cannot be answered early. A node that has payments sends one to each such peer every 10 s†. An idle node does so every minute†, and at once when payments come.
Each figure is the least that was lately seen. It falls at once, and rises only when four to six† samples in a row are higher and the lowest three agree to within 5 ms†, so that load does not change the plan. Less than 8 ms† counts as nothing.
A delay that no listing gives is taken at the ledger's published bound. The wallet adds these up along the plan's critical path.

**Committees.** The wallet takes the running committee with the least delay, and of those within 10 ms† the first in order of ID. It counts a verdict through the log for each member that it has no link to, or whose votes are missing at a ledger of the route.
A ledger lists a notary's votes as missing, for 5 minutes†, when for half a second† it has lacked them for a tenth† of the batches that a quorum voted for. A vote that comes after the quorum's by 150 ms† more than the ledger's round trip to that notary counts as lacking. One receiver's wallet could cause that by keeping its batches from a member, so two
misses running count only if they are of different receivers' wallets, or if that member has voted for no other for a second†. A ledger counts none while it is short of CPU, or while even a quorum's votes come 20 ms† further apart than distance explains, and a wallet founds nothing on the word of ledgers that accuse more than f.

The wallet founds a better committee if that would save 20 ms† on a payment, and either would have saved its payments 2 s† in all within 20 s†, or replaces such a member. A replacement also leaves out the notaries that ledgers off the route miss, if it can. The wallet waits up to a second† first. Unless a member is down, it also leaves a quarter of a second† after the last new committee, doubled for each that there is. While load adds more than twice the saving to its payments, it founds none for speed. Among notaries that are about as good it takes the first in order of identity, so that wallets ask for the same committee.
The wallet also founds a committee for a route that has none, if that is cheaper and scores better than any that has one. Payments wait up to a second† for it, if the saving is worth that to them. Quotes show the dearer route until it runs.
It asks for one such at a time. If one is not founded in 9 s†, then for ten minutes† it founds none for that route's connectors, and payments wait for no other.
It asks no notary to sit on more than six† committees for speed or price, or on more than twelve† to replace a member.
