# What a forward costs

**The problem.** Connectors took 219 µs of a payment's 1,163, and the aim was half or less.

**The decision.** Remove the work that could not change an answer, and leave the forward's record as it is. The aim was missed: connectors now take about 140 µs, of which their own logic is a third.

| `small` at 20 million an hour: µs of connectors' CPU a payment, by a sampling profile of 5 s | With lines of credit and the beat | After this page's changes |
|---|---|---|
| **All** | **154** | **137** |
| Acting on changes, which is the connector's own logic | 62 | 48 |
| … rooms | 7.8 | under 1 |
| … finding parties' records | 3.4 | under 1 |
| Reading sockets, and decoding | 23 | 25 |
| The scheduler and its poll | 13 | 12 |
| Marking | 5 | 5 |
| **`small-universal` at 12 million: all** | **430** | **397** |
| … its own logic | 123 | 101 |
| … the file of signatures | 25 | 6 |

Each is one run on a shared machine, with other changes landed in between, so only the rows for single mechanisms say much. The universal runs had medians of 377 and 112 ms, so their batches differed. The fall from 219 came before them, with [lines of credit](lines-of-credit.md), the beat and a cheaper codec, and was not measured change by change.
The simulator's count for an atomic payment fell from 46 allocations to 29 over all of those.

## The changes

- **Rooms count by name only when they are filling.** A forward took and freed a place by origin and sender in two rooms, and a universal one in six. No share can bind while a room is under a quarter full, so until then a place is a line in a table. A test holds `flow.Places` to the same answers as `flow.Room`.
  A common part that is charged to nobody would have been simpler, but either gives a hog more or its neighbours less.
- **The file of signatures stays open between syncs,** and its job wakes the core only if something waits for it. Opening the file was two thirds of its cost. Records are written and synced as soon as before. To gather them for 100 ms would have saved a little more, and lost them in a kill.
- **Parties' records are fetched ahead** of a settlement, with the forward.
- **A committee is compared with the connector's trust once,** and not for each payment. That took 2 µs.

## Not done

- **A pooled record for a forward.** Making one and its `Prepare` costs 4.5 µs, and pooling might save 1 or 2 more in the collector. Replies, searches, claims and links all hold pointers into it after it ends, and a stale one would act on another payment's money. Its stages are [already named and asserted](connector-stages.md).
- **Small integers for parties.** Their hashes key the saved records, so those must stay. The map of what each holds costs 3 µs.
- **Copying the next hop as bytes.** The letters are already shared, and encoding the rest costs about 3 µs.

## What stands in the way

The profile is flat: no function of the connector's own has over 3.1 µs. Two thirds of its time is reading, decoding, writing and waking. Halving it takes escrows that are read in place, and fewer rounds.

An idle connector on `meridian` takes 0.55 ms of CPU a second and 9 MB. It wakes 2.6 times a second: 0.7 for a leader's echo, 0.6 for a signed head, and 0.5 to look for shortages. Its live heap was 3.2 MB, of which 1.7 MB came from packages' initialisers and 0.7 MB from its core and links. So the connector's own code has little to give, and nothing was changed there.
