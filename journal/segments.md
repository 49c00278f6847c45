# A ledger's history in segments

**The problem.** Settled escrows were rows in Pebble. A replica kept 11.3 KB of records for a `meridian` payment, and the index of slots was compacted again and again. Nothing could be dropped, moved or copied as a file.

**The decision.** Records are written once, into blocks that share what repeats, in files that are closed by size or age. A route carries its stub once. Evidence is in files of its own, which `retention` deletes.
**The goal of 6 KB a payment over all nodes is missed by a factor of three,** and [the budget](#where-the-bytes-are) says why. The figures [have since fallen](bytes.md).

| `meridian`, 20 million an hour for 15 s, 32 cores, three runs each by turns | Before (3ebcdd01) | After (7762acc8) |
|---|---|---|
| Ledgers' CPU for a payment, ms | 2.09, 2.03, 2.08 | 1.77, 1.92, 1.97 |
| All nodes' | 4.08, 4.18, 4.25 | 3.96, 4.15, 4.20 |
| Ledgers' memory, GB | 6.8, 5.6, 5.6 | 4.0, 3.9, 3.9 |
| Ledgers' `kept_bytes_per_payment`, KB | 29.6, 32.4, 33.7 | 15.3, 16.3, 16.4 |
| The same, with the records that were still only in the logs | not measured | 18.5, 18.8, 18.9 |
| Of that, left after `retention` | | 7.2, 7.3, 7.3 |

All six runs passed their audit. The commit has both the segments and the single stub, and we did not time them apart. By the sizes below, the stub saves 2.1 KB of a replica's 11.3, and the record format most of the rest.
The notaries kept about 4 KB more. **A short run understates `kept_bytes_per_payment`,** and more so now that a busy replica may leave 64 MB in its log.

## Where the bytes are

One replica of each ledger, for one payment of 4.43 hops. Three replicas keep three times this. The first column is from a run at 300,000 an hour, where few records share a seal.

| Bytes | Before | After | Why it stays |
|---|---|---|---|
| Stubs | about 3,500 | 1,425 | Any one surviving hop must be able to name the order. The stub has since shrunk from 322 to about 225 bytes. |
| Letters to connectors | about 800 | 732 | A hop needs all the later letters to put the later hops back. |
| Invitations | 630 | 635 | The same. Only the last hop's is kept for good. |
| Trails, without stubs | about 390 | 107 | |
| Seals | 1,920 | 1,220 | The audit, and a reinstatement, need each hop's certificate. |
| Acceptances | 330 | 396 | |
| The sender's note, and the receiver's record | 423 | 416 | The note has since shrunk too. |
| Slots, terms, times, names and references | 3,300 | about 1,200 | Two hashes a hop cannot be computed. Both figures are what is left of the total. |

Six KB over all nodes leaves about 390 bytes for a hop, if the notaries take only 800. A hop's proofs alone are 365, and its stub and letters 500 or more. No encoding closes that gap. It takes one of these, and each changes a promise or a rule about money:

- **Drop the evidence by default,** at a horizon. Ledgers then keep 7 KB. Another ledger could no longer be reconciled from a backup older than that.
- **Keep only a hop's own letter,** and have the origin write the others again. That saves about 2.7 KB, and a payout would wait for another firm's wallet.
- **Sign a tree for each ledger.** Nine tenths of the seals is the four votes' paths, since nearly every batch has one payment. A ledger that held whole subtrees could compute most of those.

We did not drop the hashes of paths that the block's other records would let us compute. By our sum that is half of them, 1.7 KB in all. It would cost seven hashes for each record on every replica, and a whole block's hashing for each receipt that is read.

## Finding that a slot is empty

Every `Prepare` asks this, on every replica. Slots are random, and most carry no time, so no segment can be ruled out by its dates.

| Option | With 4,095 segments | Why, or why not |
|---|---|---|
| A filter for each segment | 4,095 cache misses, and about one false alarm | Too slow. |
| The same, sliced by bit, 64 to a word | about 440 misses | Every filter must have one size. |
| One table in memory | one miss | Four bytes a key, all read at each start. |
| **Merged indexes, eight into one** | at most 28 misses | Chosen. It writes 13 bytes a key again for each eightfold growth, and never a record. |

Only the last was built. `BenchmarkMiss` gave 0.17 µs with 7 segments, 0.6 with 63, and 1.0 to 1.9 with 4,095, on a machine with twice as much work as cores. Touching all the filters' lines before testing any took 511 segments from 1.4 µs to 0.7 to 1.0.
Accounts are keys in the same index, so a quiet customer's statement does not visit every segment either. Merging is a bounded share of each checkpoint's job. It needs no goroutine, so the simulator runs it too.

**A hit is dear,** since it reads a whole block: 16 µs from memory and 71 µs from the system's cache, on the same busy machine. A reader is charged for that. Reading the evidence only on demand would save over half.
Memory does grow with history, by 2.5 bytes a key up to 256 MB. Beyond that, a miss reads a page of each large filter from the system's cache. Only forgetting connectors' slots at a horizon will end that.

## What a crash leaves

The segments have no commit of their own. A checkpoint syncs them, and then stores their `End` in Pebble's batch. A start takes the log as of that, and ignores the rest. The file system that the simulator uses cannot truncate, so a torn tail is written over, and a footer goes beyond it.
`TestThePowerIsCutBeforeEachWrite` covers every step of closing, merging and shedding, and `lab/faults/frail` does so for closing on a real disk.
A build with segments of 256 KB passed `amnesia --on corridor --seed 3621` at 2 million an hour, with eight snapshots installed, and all nine replicas' files then verified.

We considered cutting blocks by a rule that all replicas share, so that their files would be identical. A damaged file could then be taken from a peer, and a ledger could sign one digest.
We gave it up, because the last partial block would have to live in Pebble, and replicas that pruned or were converted at different times would still differ. So a copy sends blocks as they are, and its reader makes the indexes. It does not send whole files.

## A large book

`BenchmarkLargeBook` opens 10 million named accounts. These are single runs on the busy machine, so trust only the large ratios.

| | Maps and pointers | Tables of numbers |
|---|---|---|
| Memory for an account | 211 bytes | 62 |
| One garbage collection | 9,300 ms | 40 |
| The core's share of a checkpoint of 30,000 accounts | 115 ms | 1.2 to 1.8 |
| The totals, for status | 2,100 ms | 0 |
| A page of an export | 12,600 ms | 57 |
| CPU for a change of a balance, with compaction | 23 µs | 7.8 |
| Loading at a start | 48 s | 12, and 25 before the names were indexed in one pass |

The goal for a start is 10 s. On a quieter machine 4 million accounts loaded in 3.7 s, so it is at best just met. A third of that is Pebble's iterator, and a sixth the names' likenesses.

Status used to add up every account, at each scrape of the metrics. The totals now follow each change, and are still checked against what was issued. A snapshot's accounts go into a second bank part by part, as rows did, and are never whole in memory.
Pebble's compaction is most of what a change costs. An account's row repeats its holders' 64 bytes, so compressing every level cut the benchmark's writes from 5.1 GB to 0.7, for no more CPU. We have not run the whole network with such a book.

## Backups

`relay ledger backup` reads a running replica's files, and needs nothing from its process. It reads the log, then the checkpoint, then the history, and tries again if Pebble made or removed a file at the wrong moment.
To ask the replica for a snapshot instead would have needed an endpoint, and would not work on a replica that has stopped.
In one pair of runs of `corridor` at 10 million an hour on four cores, four backups of 20 to 78 MB took 0.5 to 1.0 s each, and p99 was 213 ms with them and 218 without. No segment had been closed before the last, so each copied everything. Only a test shows the linking.
Those runs' ledgers kept 6.9 KB for a payment of three hops.

## Wrong guesses

- The first conversion of held escrows missed that they begin with a version. The fixtures of `lab/upgrade` passed, because they have no held escrow in a checkpoint, and so did a unit test that shared the mistake. Reading the vectors showed it.
  We then converted three ledgers that 701b10d5 had written under load, and all 44,454 escrows, with their certificates, were as the earlier code read them.
- To bind the stub only as a letter's associated data would have used one nonce twice, if an origin sealed two stubs. It is in the commitment, from which the nonce comes.

## What is left

The horizon and the archive [came later](horizon.md). We had planned that a segment which leaves would leave a table of 16-byte IDs and final states behind.

Segments are not signed, so `relay ledger verify` finds damage, and finds forgery only against a digest that was kept elsewhere. A restart begins a merge again. A merge needs free space for its index, about a fiftieth of the segments that it covers.

## Tests that were replaced

`TestCacheGrowsWithHistory` pinned Pebble's cache of the slots' filters, and `TestNeitherAStartNorAMissReadsMoreAsTheHistoryGrows` takes its place.
The case `filter` of `TestAReplicaComesBackFromOneBadBit` became `history` and `state`. A start finds those bits, so damage that is found while running is now tested only on simulated disks, by `TestOneBadBitOnEachReplicaDoesNotStartTheLedgerAgainFromGenesis`.
