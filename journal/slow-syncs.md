# A spell of slow syncs, and the door

**The problem.** `meridian` at 120 million an hour is prompt but for spells of 6 to 10 s, about every 30 s, in which the mean write takes ten times as long. The slowest payments then wait 1.2 s for their first lock, and 0.8% are refused. [Earlier work](after-a-stall.md#a-spell-of-slow-syncs) had blamed the door.

**The decision.** The door stays as it was. We built [an allowance](slow-syncs-allowance.patch): a leader tells its wallet how long its syncs take, and the wallet adds 14 of them to its target, up to a second. On small networks that ended the wait at the door.
**Its one run at full size collapsed,** so we took it out. `meridian` at 120 million (d6884830, seed 8164) was prompt until its first spell, and then never recovered: 69% were paid, notaries took nearly three times their usual CPU, and 76,475 escrows were held too long. Four runs without it had paid 96 to 99% with no breach.
That is one run on another host, and it also had the first form of the rule for jams, so it does not prove the cause. But the door's refusals are what keeps a spell from filling the notaries, and the allowance removes them.

## Whose spells are they?

Not ours, by three signs. We had suspected data that is written without a sync, which Linux by default flushes after 30 s.

- The nodes leave next to nothing unsynced. In `small` at 10 million, their files had 38 MB of dirty pages at every reading over 20 s. Nearly all was the table of the directory, which is written once.
- The driver's record is never synced, but the machines' image has `vm.dirty_expire_centisecs` at ten minutes. A minute of `meridian` spools 5 GB, where flushing begins at a tenth of the free part of 128 GB.
- The disk took 385 MB a second between spells, which is the nodes' own 11.5 KB a payment, and 340 to 380 in them. A flush of the record would have added some 300.

So it is presumably the host, which we cannot see. **We did not have the driver write back as it goes.** That would give the disk a fifth more to write, all of which now stays in memory until the run is over. On a machine with the usual 30 s it may be worth doing.

## Syncs in a row

With every sync 50 ms longer, the median of `small` rose by about 500 ms, and with 80 ms by about 900. That is ten or eleven syncs.

| Phase | Syncs | The least |
|---|---|---|
| Each of 4.5 hops | About 1.3 | 1 |
| The verdict | 3 to 5 | |
| The settlement | 1 | 1 |

These are rough, from the phases of single runs. A leader and its followers already sync side by side, no commit waits for the witness, and no follower is spare once commits take 20 ms.
What a hop has beyond one sync is the wait for the one under way, and part of that would have been a wait for the beat. To let syncs overlap could thus save about one and a half in a payment, and none on a disk that serves requests in order. We did not build it.

## What the allowance gains

These are single runs of `small` on three cores, by turns, with the data in memory. Other work changed the machine's speed by a half between them, so only the large differences mean anything. None had a breach.

| Run | Before | With the allowance |
|---|---|---|
| 7 million, with syncs of 80 ms for 8 s: the first lock's p90 and p99, ms | 438, 953 | 147, 309 |
| … the whole payment's median and p99 | 995, 2,300 | 950, 1,836 |
| 7 million, with a stall of 350 ms in every 700: refused. The older run was late before its first stall. | 3,758 | 10 |
| 10 million, with a stall of 250 ms in every 600, on cores that were full: refused | 2,474 | 735 |
| A model of a full machine with syncs of 50 ms: paid within a second | 39% | Over 95% |
| The simulator, with 200 ms added to every job: the longest wait for a first lock, ms | 976 | 213 |
| `surge` at a top rate of 10 million, which those cores could not carry: paid, and within a second. Both failed. | 49%, 22% | 50%, 19% |

Only the wallet's own ledger tells it, since listings are too slow for a spell. If that one disk alone is slow, the wallet has up to a second's payments more under way than it needs.
A surge gets no allowance, and nor does a machine that is far short of CPU. Without that rule a model's surge had 1,285 prompt payments, where 17,000 are wanted. A leader also takes its own waits for a CPU off what it tells.

## What failed, and wrong guesses

- **Counting the syncs as a payment's distance.** It also ended the refusals. But it reaches only payments that begin afterwards, and an estimate that is too high lowers the usual time. The target changes for all at once.
- We expected a leader's sync and its follower's to be in series.

## What stands in the way

A payment still meets each stall that falls in its life, and the CPU must then catch up. [Bug 4080](bugs/4080-a-slow-route-on-a-full-machine.md) stays open for routes that are slow for any other reason.
