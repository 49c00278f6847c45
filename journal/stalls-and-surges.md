# Stalls and surges at the door

**Problem.** With [credits](credits.md), `corridor` still failed both surges. And after a stall of a disk or a host, a network paid far less than it could for 5 s or more, and refused orders on cores that were a third idle.

**Decision.** The door may change its mind: it refuses orders that it has taken, so long as nobody has been told of them. A wallet that is its own bottleneck refuses the rest before they reach its core.
After a stall, credits come back at once, connectors go on with atomic payments at once, and new orders pass those that are late in any case. [The manual](../docs/wallet.md#overload) has the rules.

These are single runs with 24 quiet cores for the nodes. Shares are of the top rate of f2ee2c13 there, and the marks are 90% and 3 s.

| Run | Top rate | Before: paid within a second; prompt again after | Now |
|---|---|---|---|
| `surge-five` on `corridor` | 90 million | 62%; 5 s, and 126,000 orders came too late to be paid | 110%; 0.25 s |
| `surge` on `corridor` | 90 million | 85%; 3 s | 99%; 0.25 s |
| `surge-five` on `meridian` | 61 million | 163%; 3 s | 131 and 124%; 1.5 and 1.75 s, on two seeds. An earlier commit paid 111%, and failed with 3.25 s. |
| `surge-five` on `universal` | 48 million | 187%; 0.75 s | |

The two columns do not have the same load. Before, a refused read of status waited a second for its refusal, so the benchmark's 780 connections sent one read in a hundred. Now it is refused at once, and they send 3.2 million of the 7.5 million on `corridor`, and 1.2 of 3.8 million on `meridian`.
The driver's eight cores are then the limit. Every order is offered in both.

## Why `corridor` failed

We traced the gate of the busiest wallet at each review, on seven cores.

1. **The surge was not seen for 2 to 3 s.** Its first 25,000 orders were taken in 0.3 s, as a burst. That filled the caller's 32 batches. Accounts take turns, so each batch had a busy account's order at the very end of the line, and none was answered until nearly all were. The wallet saw no demand at all meanwhile.
2. **The queue outside then never drained.** A batch was answered when its few admitted orders were saved, after some 400 ms. Thirty-two batches of 1,000 in that time are no more than were being offered, so each order was 2 to 3 s old when it came.

Our guess had been the cost of refusing. Decoding and refusing an order take about 2 µs, mostly off the core's thread.

## What each change gains by itself

Real runs are single, on ten shared cores whose speed changed by up to a half. The model's and the simulator's figures are exact. The model is one lane that carries 4,000 a second and is asked for 3,000.

| Change | Measured by | Without it | With it |
|---|---|---|---|
| Shedding the line that was taken before an overload was found | The model: waiting, half a second into a surge | 6,234 | Under 2,800 |
| The same, alone | `surge-five` on `corridor`: within a second | 12% | 21% |
| Refusing at once when the wallet itself is behind, and reading only twice what it pays. These two were not run apart. | The same, with all threads: of those paid, within a second | 34%, at 90 million | 99.6%, at 80 |
| Credits come back at the first prompt payment after a stall | The model: paid in the 2 s after a stall of 2 s, of 8,000 | 7,336 | 8,180, with those that were under way |
| The same | A real trace: a busy wallet's time to regain its usual rate | 5.5 s | About 2 s |
| Late orders let new ones pass | The model: within a second, in the 3 s from 3 s after that stall. Some of the second before count too. | 7,560 | 10,169, for 9,000 orders |
| A connector forgives one stall as soon as it is over. It had paused for as long as the ledger's bounds again. | A simulated hub that stops for 2 s, at about two thirds of capacity: within a second, from 3 to 7 s afterwards, of 3,200 | 33 | 3,200 |
| The same | After 4 s: paid at all, of the 3,200 that were ordered meanwhile | 2,652 | 3,199 |
| A lane that asks for little is spared | Twenty simulated sieges that refused orders on another corridor | 16 | 0 |
| A second line of 96 and not 32 | The same, that refused a merchant's | 7 | 0 |

A shed order appeals as any other does, or merchants' orders were lost with a griefer's: 10 to 13 of 300. Thousands of such appeals at once then used up the allowance for appeals, so they are free while others are being won.

## The workload `stalls`

These runs came before the connector's change. The workload slows every disk for 4 s, stops every node for 1 s, and stops a hub's disks for 2 s. **It does not meet its marks,** of 99% within a second from 3 s after each. On 32 quiet cores at 104 million an hour, with the data in memory, 75, 87 and 81% were that prompt, and 85% of all were paid.
On ten shared cores the figures were between 71 and 98%, before these changes and after, and the machine's noise hid any difference. Both machines are full as soon as they have a backlog, so it is paid for by refusals.
Counting messages every 2 s showed what lateness still costs, at 9,000 payments a second:

| Work | A second, at its peak | For how long |
|---|---|---|
| Notaries' single votes, leaves and endorsements | 3,600 votes, and twice the notaries' CPU | 6 to 10 s after a stall |
| Probes of late payments | 11,000 to 17,000 | During it |
| Early locks, since a slow commit passed for distance | 12,000 | 2 to 4 s after |
| Reads for orders that are kept in rows | 17,000 | During it |
| Proposals | 5,000 to 6,600, after the hub's stall | 2 to 6 s after |

## What failed

- **Keeping a queued order only after 2 s,** so that a stall writes no rows. In four starts above capacity, by turns, it paid 69% twice, against 73% and a run that was disturbed. Those reads were under a tenth of the payments.
- **A shorter target,** of 600 or 450 ms, in a start above capacity: 82 and 80% were paid, against 72%, and 65 and 72% of them within a second, against 59%. One run each is within this machine's noise, and the models refuse a load that can be carried at such targets, so it was left. It is the first thing to try on a quiet machine.
- **Restoring the usual credits after any very late payments.** A starved connector was then flooded again, and paid 224 of 4,800 orders. A lane now gets back at most twice the rate at which its payments have just arrived, and 722 are paid, which is [barely enough](bugs/4081-a-starved-connector-pays-under-15-percent.md).
  The same test showed an older fault: a new queue that ended in one convoy passed for a slow route. A route is now slow only after two turns with no quick payment, and a starved start pays 943 and not 585.
- **A shorter target while there is a backlog** gained nothing in the simulated stalls.
- **Counting an order that comes back from a pause as late.** After a stall of 4 s near capacity, 1,407 of 4,400 later orders were prompt, and not 20. But 1,318 of the stall's own then ran out of time, and not 694, and their keys were used up.
- **Deleting the gate's special cases.** We took seven out, one at a time or together. Without the doubling for a lane that recovers, or for one with headroom, the count of presses, or the scout of a slow lane, a model fails. Without the other three, a starved network pays under 15%, and payments into a swamped wallet are late.

## What stands in the way

- **Nothing was deleted, and the gate is about 120 lines longer.** `node.Belt` and `node.Spread` ration nothing: they take [a fifth of the work](belts.md) off the thread that limits `corridor`, and signatures off a receiver's. The rescue signs acceptances while one round lasts for seconds, which credits cannot prevent on a starved machine.
  The notaries' word that they are behind only holds repeats back, and starts the spreading over committees. We did not run without any of them.
- **A read of status with the provider's token may be refused every time** in a large surge, however seldom it is made, since the wallet cannot tell it from the surge's. A customer's own token has one each second.
- **After a stall of 4 s** at two thirds of capacity, only 42% are prompt in the simulator from 3 to 7 s afterwards, though all are paid. Near capacity a sixth of the backlog runs out of time.
- **`fresh-wide` misses** on ten cores: 98.2% of the besieged are paid, and 92.2% within a second, where 99 and 95% are wanted. `fresh` passes there.
- **A slow route on a full machine** is refused as if it were a queue: [bug 4080](bugs/4080-a-slow-route-on-a-full-machine.md).
- **A full machine has two stable states.** `meridian` tips at about four fifths busy, where a late payment costs 0.77 ms and a prompt one 0.66. The door holds payments at 600 to 750 ms, which is in the dearer state.
