# A ledger's part of a payment: less work for each replica, and what is left

The bytes have [since been halved](write-once.md).

**The problem.** Leaders and followers took 469 µs of a payment's 1,190, and wrote 17 KB of its 21. Twice the payments from each core needs half of that CPU, and the disk needs 12 KB written and 7 kept.

**The decision.** Keep the shared types and the history's format, and stop doing things twice. A batch's Merkle tree goes from the log into the history as bytes. A stream's briefs are packed as they are made.
An escrow notes its own accounts and its places in streams, and its memory is used again. **The replicas' CPU fell by a quarter on `corridor` and by a tenth at most on `small`, and not by half. The bytes kept fell by about 4%, so both marks for bytes are missed.**
[The last section](#what-stands-in-the-way) says why.

| All replicas, for a payment, by turns and with data in memory | db295854 | With these changes, and all others up to then |
|---|---|---|
| `corridor` at 11 million an hour on three cores: CPU, µs | 223, 210, 204 | 165, 158, 147 |
| … bytes kept | 4,853, 4,866, 4,859 | 4,636, 4,656, 4,668 |
| `small` at 22 million on ten cores: CPU, µs | 448, 427 | 432, 383 |
| … syncs; median time to pay, ms | 0.16, 0.17; 583, 544 | 0.21, 0.19; 521, 314 |
| … bytes kept | 8,471, 9,103 | 8,290, 8,214 |

On `small` the older code was past its capacity and failed both runs, and so worked in larger batches than the newer, which passed both. Single runs with batches of about the same size took 466 µs before, and 342 to 374 after.

## What each change gained by itself

*Replay* plays the 13 logs of one run of `small` into fresh books, three times on a busy core, and is for one replica of each ledger. *Cores* is `lab/cost`'s benchmark of an atomic payment over all twelve replicas,
with no sockets or disks, and each figure is a run. *Profile* is from single runs of `small` at 22 million an hour on ten cores. This machine's speed drifts by 10 to 20%, so a gain of a few microseconds is a profile's word only.

| Change | Measured by | Before | After |
|---|---|---|---|
| Packed briefs, shared names and letters in the decoder, and four digests spelled out | Cores, µs | 229, 254 | 224, 233 |
| … allocations to decode an escrow | A benchmark | 9 | 4 |
| A batch's tree copied into the history; a `Prepare`'s own form in the log; accounts looked up once; held escrows used again; terms hashed once though there are bars | Replay, µs | 35 to 46 | 22 to 26 |
| A search of the open block that decodes nothing in vain, and a cheaper hash for the book's index | Replay, µs | 22 to 26 | 16 to 19 |
| … those two rows together | Cores, µs | 227, 265 | 184 |
| Escrows for a message made in one piece; briefs packed at once; places noted in the escrow; no second thread for the history | Cores, µs | 174 | 165 |
| A trail without the ID that its slot has | Bytes in the logs, for one replica | 222 | 117 |
| A `Prepare`'s own form | The same, for the whole log | 2,927 | 2,746 |
| Claims that fall due are counted by name only when they are many or near | Not measured apart | 29 µs of a universal payment, at a low rate | |

`lab/cost`'s counts for the ledgers went from 138 allocations and 78 digests to 53 and 36. That includes the notaries' gathering of votes, which came in between.

**The tree.** A follower used to work out every path of a batch from the log's tree, and then hash them all again to check the tree that it wrote for the history. The two trees were the same bytes.
The leader has already folded each path to the root, so it needs no hashing to write the tree either. A batch falls back on paths if one of its escrows has settled, has a twin, or has a fee, since its records would then not be its leaves.

**Memory that is used again** is the one change that made a bug. A leader keeps an overdue escrow among its questions, so a question could come to name another escrow. A review found that within half an hour, and 800 seeds had not.
An escrow that the book has handed out as overdue, or that a checkpoint has, is now left alone.

## A full hub did not settle

At 110 million an hour on 32 cores, one hub fell 14 s behind in settling, and the network's rate halved. We found two causes by reading, and showed each in a test. We did not reproduce the run itself.

| Cause | The test, before | After |
|---|---|---|
| Checked verdicts had eight shares of an entry, against one for each connector. With 70 connectors, a hub that had more than it could log went on taking escrows. | Ten entries prepared 4,410 and settled 320. | They settle at least as many as they prepare. Verdicts have the first two thirds. |
| A leader made one entry in each sync, and an entry holds about 290 hops. That hub needs 35 a second, so a sync of 30 ms is too slow. | 100 entries took 4.1 s, with syncs of 40 ms. | They take under 2 s. Up to eight full entries go ahead of the sync. |

A claim may now find eight entries ahead of it while the leader's disk is slow. Slow followers could already put more there.

## What failed, and wrong guesses

| Guess | What happened |
|---|---|
| Followers are slow because they wake with cold caches, so applying every half second would help. | They took 191 µs against 170, while the other roles rose by a tenth. The same replay in a tight loop was hardly faster than in place, so the work itself had to go. |
| A flat `Escrow` type, read in place by every role, is worth 120 to 170 µs, as an earlier profile estimated. | All decoding and encoding of messages, in all roles, was about 90 µs, and much of that is the first touch of fresh memory, which bytes need too. Three roles were being rewritten on the old types, so we kept those. |
| The number of allocations matters. | Halving it gained little. Their bytes matter: one list that grew by doubling was 29% of all that a leader allocated. |
| Reading a round's votes together keeps their payments in the cache. | It gained about 2 µs. We took it out again when notaries began to gather their votes. |
| Followers should take finished blocks from the leader. | Not built. Encoding a payment's records now costs two followers 13 to 16 µs, and sending them 5.4 KB more would cost about as much. |

## What stands in the way

**CPU.** What remains is flat, and most of it is the first touch of memory that has left the cache, or is paid for each message and each wake-up. This is the last run of `small`, by the innermost thing that a sample was doing:

| µs of a payment | Leaders | Followers |
|---|---|---|
| The rules, streams, verdicts and the history's encoding, with their maps, copies and waits for memory | 103 | 70 |
| Allocation, collection and page faults | 36 | 19 |
| Sockets and TLS | 31 | 8 |
| Encoding and decoding | 24 | 6 |
| The scheduler, and other system calls | 20 | 14 |
| Signatures | 20 | 0 |
| Files and Pebble | 8 | 16 |
| SHA-256 | 6 | 8 |
| **All** | **249** | **142** |

Were the first row free, 218 µs would be left, which is about the aim. So halving needs every row cut. The next steps would be a held escrow of 130 bytes that points into its entry, where it now has 700,
and requests that come in one message and are decoded into one piece of memory. By our sums each is worth 10 to 15 µs.

**Bytes.** A replica logs 2.95 KB of a `meridian` payment and keeps 3.0, and three replicas write each. These are the log's, from one run at 22 million an hour:

| For one replica | Bytes | Also in the history |
|---|---|---|
| Stubs, one on each of 4.4 hops | 628 | Yes |
| Letters to connectors, of which a hop carries all the later ones | 415 | Yes |
| Letters to the receiver, on each hop | 326 | Yes |
| Trails, and the sender's note without its grant | about 250 | Yes |
| Slots' keys, and the digests of details | 282 | Yes |
| Payments' IDs in verdicts | 141 | No |
| Trees, seals, keys and signatures | about 415 | Yes |
| Receivers' records, and wallets' rows | 166 | The records |
| Names, times, amounts, lengths, and grants that an entry has not yet had | about 330 | Yes |

Nearly nine tenths of that is ciphertext, hashes and signatures, and none of it repeats within a ledger. It repeats *between* ledgers, on purpose: each hop must be able to put back all the others.

| Option | It would gain, by our sums | Why it was not built |
|---|---|---|
| The log's routes go to a file of their own, which becomes the evidence | 4.4 KB written | Each entry then needs two syncs. Copies, backups, the archive, retention and the repair of a log would all have to know of that file. It is the only large gain that costs no safety. |
| Two replicas of three keep each block's evidence | 1.6 KB written and kept | A backup of one replica would no longer serve another ledger's restore. |
| The follower that commits do not wait for writes no log | 3 KB written, and a third of the syncs | It would have to write its backlog before it could stand in for a slow one. |
| A hop keeps only its own letter and the stub, and the origin writes the rest again | 1.3 KB written and kept | Two neighbouring restores would then depend on the origin. |
| A stub with its names and zeros packed | 0.7 KB written, and half that kept | It is a second form to read for good, for 3%. |
| Verdicts name escrows by cursor | 0.4 KB written | A follower could not work out the paths of a batch that has lost an escrow. |

They overlap, and all six together would leave about 11 KB written and 7 kept. The first and the last two, which cost no safety, would leave 15 and 9.

## Tests that changed

`TestTheBytesOfABlock` has a new digest, since the writer shares other strings. It now also reads a block that the last release wrote. `TestARecordIsFoundWhileItIsOnTheBelt` went with the second thread.
`TestTheReleaseBeforeReadsATrailThatHasARate` went, since that release can no longer link to this one, and a test that this one reads its trails took its place. The tests of `abridge` use the new calls, and now also mix and repeat changes.
