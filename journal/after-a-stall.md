# Why a network stayed late after a stall

**The problem.** Near its top rate a network was prompt until its disk or its host stalled once. It then stayed late for many seconds, or for good, though it had the capacity. [Earlier work](stalls-and-surges.md) had found that a full machine has two stable states, and not what kept it in the dearer one.

**The cause that we found.** The cure for [a flooded, starved leader](bugs/3641-a-flooded-ledger-on-a-full-machine-is-late-with-a-claim.md) made entries smaller: a fifth of the usual on a strained machine, and as little as a sixteenth for 8 s after one pause. An entry that is full does not wait for [the beat](the-beat.md).
So just when CPU or disk was short, ledgers stopped keeping the beat, and made up to twice the entries. Each costs three syncs, and a packet to every connector. That kept the machine strained, which kept the entries small.

**The decision.** A leader that fills an entry, and commits it with no slow round, may make the next half as large again. That fades over 8 s, and one long round ends it. While ledgers say that they are starved, a notary also has half as many rounds under the beat of 50 ms.

## The table

This is `small` at 26 million an hour on six cores, with its data in memory. That keeps about five of them busy. Every sync takes 300 ms from the fifth second to the eighth. The rest of the machine was in heavy use, so counts mean more than times. No run had a breach.

| Code | Entries a second, in the 6 s from 2 s after the stall | Ledgers' syncs a second then | Notaries' | Refused | Last refusal, after the stall's end |
|---|---|---|---|---|---|
| Before | 403; 418 | 1,094; 1,157 | 477; 450 | 23,751; 15,527 | 13 s; 8 s |
| With the larger entries | 190; 176; 182 | 624; 579; 601 | 441; 438; 409 | 11,242; 20,420; 13,184 | 5 s; 6 s; 5 s |
| **And fewer rounds** | 249; 233; 198; 164 | 748; 727; 649; 549 | 274; 318; 333; 318 | 8,422; 10,036; 14,873; 31,114 | 4 s; 4 s; 6 s; to the end |

Each figure is one run. Before the stall, ledgers made 170 to 340 entries a second, where the beat calls for 260. With the old code, 94% of the entries after it were full ones, of some 80 commands.
The last two runs also had the trial of early locks below. The very last refused orders from its first second, while other work took its cores, and still refused under 1% at its end. We did not trace that.

In a simulated ledger that is given half an entry's bytes in each beat, a second had 28 entries on a strained machine, and 21 after a pause of 0.9 s. It now has no more than 13, and the beat calls for 10.

We could not run `regional`, or `meridian` near its top rate, on six cores. We expect the most from this there: a sixteenth of an entry holds about a dozen verdicts, so even a quiet ledger would have left the beat.

The small entries were a cure for floods, so we played `flood --seed 7 --seconds 150` once with each code, on six busy cores, which is far too few. Neither lost a connector a payment, and both failed for lateness.
Before, there were 7,226 escrows held too long, 1,963 late refunds and 15 warnings of a slow claim, and 87% were paid. Now there were 1,939, 2,585 and 5, and 82% were paid, with a median twice as long. One pair on that machine cannot rank them.

## A spell of slow syncs

On 32 cores, `meridian` at 120 million fails in spells of about 10 s in which its disk is slow. Here every sync of the same `small` takes 50 ms for 10 s. These are the runs that other work disturbed least.

| Code | Median in the spell | Refused in its later seconds | Afterwards |
|---|---|---|---|
| Before | About 1,000 ms | 18% | It went on refusing 3 to 12% to the end, with up to 390 entries a second. |
| Now | About 1,100 ms | 20% | It refused next to none after 2 s, with up to 250. |

Noise decided the other two pairs of runs, once against each code. **So this cures the aftermath, and not the spell.** Few entries are full then, and the nodes use no more CPU than before it.
A sync of 50 ms adds some 750 ms to a payment, by our reading because each hop waits for the sync that is under way and then for its own, as do the verdict and the settlement. That is beyond the wallets' target of 750 ms, so credits shrink, though fewer payments are no quicker. That is [bug 4080](bugs/4080-a-slow-route-on-a-full-machine.md).
A ledger does not list a commit of under three beats, so wallets do not allow for it. The next thing to try is to tell them the time of a sync, which no queue of payments is part of, and to add it to the target for each hop. Those payments would then be paid, but still not within a second.

## What else a stall adds

These are messages a second in the same runs, before the stall and at their peak. None lasts more than 2 s beyond it, so none keeps the network late.

| Work | Before | At its peak | Why |
|---|---|---|---|
| Probes of late payments | 0 | 5,000 to 10,000 | They come during the stall, when there is CPU to spare. |
| Reads for orders that are kept in rows | 0 | 6,000 to 10,000 | The same |
| New links, to ask after late payments | 0 | 300 to 400 | The same |
| Early locks | 0 | 600 to 6,000 | A slow commit is taken for distance. Notaries then take 1.3 cores and not 1.0, for 2 s. |
| Voids of orders that have waited | 30 | 700 to 1,100 | A strained wallet refuses an order that has waited 2 s and has under 8 s left. |

## What failed, and wrong guesses

- **Larger entries for universal payments too.** Claims keep no beat, and on a strained machine only a full entry passes the 84 ms between entries. In `small-universal` at 21 million, two pairs of runs had medians of 524 and 829 ms against 287 and 301, for no less CPU. So an entry with a claim proves nothing.
  Letting it count when a second full entry was already waiting gained nothing either, with syncs of 15 ms: a p99 of 1,595 ms against 1,056, in one pair.
- **Holding the strained gap between entries to the beat.** Ledgers then made 265 entries a second and not 220, at 0.66 ms a payment against 0.61, and recovered no sooner. In a spell of slow syncs it was no better. [The patch](after-a-stall-gap.patch) is kept, since its median was up to 100 ms lower on a full machine.
- **No early locks while a strained wallet holds orders back.** It changed nothing, since the machine is idle during a stall of its disk. Without the condition on strain, a world-wide network that held orders back would get slower for it.
- We first suspected that the beat itself shortens after a stall. It stayed at 50 ms.

## What stands in the way

- **A slow disk still gets as many syncs as it will take.** A leader waits for its own sync, and so makes fewer entries only once a sync takes a whole beat. Anything better needs a beat beyond the 100 ms that ledgers' bounds allow.
- **A leader whose rounds really are slow still makes many small entries.** Its heartbeats need that.
- **`universal`'s late start is not traced.** On `small-universal` we saw only two late seconds, in which half of the slowest payments had been retried. That network has two states too: 1,000 entries a second with a median of 200 ms, and under strain 250 with 430 ms, for the same CPU.
