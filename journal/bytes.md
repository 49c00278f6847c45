# Fewer bytes for a payment

**The problem.** A `meridian` payment wrote 34 KB and kept 14.2, where 18 and 6 are wanted. At 54 million an hour that was 500 MB a second, and [the disk fell behind](stall.md).

**The decision.** Shrink what a payment carries, and leave the files as they are. Each byte of a hop is written six times and kept three times, so we cut the routes' tags and the Merkle paths at their source.
**Both goals are still missed,** and [the last section](#what-stands-in-the-way) says why.

| `meridian` for 60 s on 32 cores, audited | 9f330a19, 48 million an hour | 98c33ccb with the next two commits, 54 million, one run |
|---|---|---|
| Written for a payment, KB | 33.9 and 33.6 | 24.0: ledgers 19.7, notaries 4.3 |
| Kept | 14.3 and 14.2 | 9.9: ledgers 9.1, notaries 0.8 |
| Of that, left after `retention` | 6.5 | 4.9 |

That run (seed 20224) passed with no breach and a p99 of 564 ms. In each ten seconds the disk took 365 to 416 MB a second, at 0.3 or 0.4 ms a write. The commit has other changes too.

## Where the bytes were

These are for one replica of each ledger, and one payment of 4.4 hops, at 24 million an hour on 16 busy cores. We counted the log by field, and the history by encoding it again with each field left out.

| Bytes | Log | History | What we did |
|---|---|---|---|
| Letters to connectors, and invitations | 1,340 | 1,410 | One tag of 16 bytes, in place of 48. Shorter pseudonyms and invitations. |
| Stubs | 940 | 980 | The same tag, in place of 28 bytes. The grant's signature is shared. |
| Paths to the receiver's signature | about 490 | 485 | One tree for each batch. |
| Notaries' votes, with their paths | 280 | 440 | Nothing. Each member signs a tree of its own. |
| Notes, trails and receivers' records | 500 | 345 | The log shares a note's grant's signature. |
| Slots, terms, names and times | 850 | 640 | Nothing. |

## What each change gained by itself

| Change | Before | After | How it was measured |
|---|---|---|---|
| Shorter letters and stubs, with the two changes to notaries and the one to zeros | 34 KB written | 27.1, 27.3, 26.9 | `meridian` at 48 million. The first figure is of 60 s and the others of 12 s, so this overstates a little. |
| Trees of paths, and shared signatures of grants | 27.1, 27.3, 26.9 KB written | 23.6, 23.7, 23.5 | `meridian` at 48 million for 12 s, by turns, unaudited |
| … all nodes' CPU | 1.648, 1.666, 1.696 ms | 1.725, 1.668, 1.647 | The same runs. The host was busy in the first on the right. |
| … kept by `corridor`'s ledgers | 6.2 KB | 4.7 | Three pairs at 8 million |
| Notaries compact a quarter as often | 297 and 465 bytes compacted | 96 and 111 | A member's rows, played into Pebble, for one committee and for two |
| Notaries free what they drop within seconds | `years`' hot disk grows 1.14 times | 1.05 | [Below](#years-accounts-and-copies) |
| Zeros go ahead only of records under a page | | | Not measured apart. It matters only until a log's files have their size. |

**Letters.** A letter began with a keyed hash of its content, so that it opens under one key only. That already authenticated it, and GCM's tag was spare. Letters, stubs and trails now share one sealing, in SIV mode.
A tag of 16 bytes still commits to the key, by our own argument: two tags collide after 2^64 tries, but the ciphertexts must then be equal too. For the shortest valid leg, of ten bytes, that makes 2^104. Letters of `relay/2` still open, since ledgers keep the last of each route for good.

**Stubs.** The grant's signature must travel, or a restored payment could lack its receipt. But the terms name the granted key, so the signature hides nothing. Outside the sealing it repeats, and an entry or a block keeps it once.

**Trees.** The writer hashes each tree to check it, and stores the paths one by one if they do not fit. To trust that equal signatures mean equal roots would have been free, but a receiver with a key of small order can sign anything with one signature.
**So one budget of `lab/cost` rose:** the ledgers take 77.5 digests for an atomic payment, where they had 41.7. Reading one record may also hash the terms of 64. We did not time that, and a reader is charged only for its block.

## Years, accounts and copies

These are single runs on two or three cores of a busy machine.

| Run | Result |
|---|---|
| `years --on corridor --seed 20205`, 1.5 million an hour for 540 s | Hot disk went from 246 to 259 MB, or 1.05 times, and memory 1.03 times, with no breach. **The run failed:** builds starved its early window, which paid 98.8%. So its times say nothing. |
| `accounts` at 12 million for 15 s, on three cores | It passed, at 0.63 ms of CPU a payment. `corridor` passed 14 million there at 0.62 ms, and failed 18. That suggests the goal of 0.8, and does not show it. |
| A copy at half that top rate, with the copier on the same cores | The worst second's p99 was 561 ms, against about 270: **twice, where 1.5 times is allowed.** |
| The same with the copier on a core of its own, twice | 663 ms against about 610, and 726 against 530. The first had 1,219 two seconds later. |
| Six backups in those runs | Five were within 1.2 times, and one was 1.7. |

Undisturbed seconds of those runs differed by two or three times, so **the goal for copies and backups is not shown.** We changed nothing in either.

What grew in `years` was the notaries' four reused logs, which reached 8 MB each only after many horizons, and tables that waited for a flush. It was bounded, at under 100 MB a notary.

## What stands in the way

A replica logs and keeps about 3 KB of a payment each, so three replicas write 18 KB before anything else is counted. Nearly all of it is ciphertext, hashes and signatures, so we did not try to compress it.

| Option | It would gain, by our sums | Why it was not built |
|---|---|---|
| The history refers into closed log files for its routes | 4.7 KB written, which leaves 19 | The log could no longer write over old bytes. A synced write of 32 KB took 0.78 to 1.12 ms when it lengthened its file, and 0.41 to 0.53 when it did not. Whole log files would also add 5 KB to what is kept. |
| The history is only an index into the log | 8 KB written, which meets the goal | The same slower commits. More is kept, and `retention` could delete nothing. |
| A notary stores a block once, and not as locked and again as decided | 0.6 KB written | It changes how a lock survives a crash. |
| The log's witness is synced less often | 0.3 KB written | It bounds what damage can pass for a torn write. |
| Evidence is dropped at the horizon by default | 5.1 KB kept, which meets the goal | An older backup could no longer be reconciled. `retention` leaves that choice to the operator. |

## Wrong guesses

- We expected the kernel's pages to multiply the small writes. Traced by file, the history's reach the disk within 1%, and the notaries' logs gain one page for each sync.
- Pebble's separate files for large values, and tables split by height, saved less than rarer compaction: 211 and 220 bytes were compacted, against 96.

## Tests that changed

None was deleted. `TestDustCannotFillOurPlaceOnALedger` has 32 more bytes of padding, so that its escrows keep their size. `TestTheBytesOfABlock` has a new digest, and the forgers in `lab/attacks` and `lab/check` seal in the new way.

## An independent trial

A tester who wrote none of this tried it, together with the new decoder, the wallet's marks for its sweeps, and readings by period. The promises were these: a letter has one meaning, older letters open, what is stored comes back unchanged, a torn write loses nothing that was synced, a key pays once, and a statement lists each payment once.

It found [bug 2180](bugs/2180-statement-across-a-restore.md), which is older than these changes, and is fixed.

| What was tried | Result |
|---|---|
| 3 million messages, most of them mutated, through this decoder and 9f295ec1's | They took the same 1,071,472, with the same values and charges. |
| 5,000 invitations sealed by the code of each of ccfae1d and 701b10d5 | All opened, and none did with a bit changed. |
| 6,000 batches, some with twin, foreign, cut and overlong paths, through a restart and a copy | All came back. `TestOddPathsComeBackAfterARestartAndACopy` keeps three of the 300 seeds. |
| 20,000 log entries with such paths, and with notes and stubs of about a signature's length | All came back. |
| 6,000 writes to the log, torn at random sectors | Nothing synced was lost. `TestARecordOfAnySizeMayLoseAnyOfItsSectors` keeps three of the 300 seeds. |
| 200 crashes of a notary's store, with two chains being pruned | Neither chain had a hole, or lost a synced block. |
| 57 periods, as statements and as exports: fresh, after a restore, and from the archive with the wallet's disk lost | Each was that part of the whole. No receipt changed. |
| `run.py --seed 2181 --seconds 60 --rate 40 --horizon 30 --standbys --cheat` | It passed, with 1,935 paid. The cheats opened and passed on 112 escrows. |
| `setbacks.py --only restore:B+C:2`, seeds 2182 and 2183 | Both passed. |
| The simulator's default tests with `marksEvery` cut to 4, as in seed 2183 above | They passed. A run of under 16,384 cursors otherwise never writes that row. |
| An upgrade of a network of 701b10d5 | All 192 checks passed. |
| Finding a record in a block that is not cached, once, on a busy machine | It took 0.25 ms in batches of 64, and 0.28 ms in batches of one. So the hashing needs no charge of its own. |

The sealing and `internal/warm` were only read. We agree with the argument for the tag above, which is no proof. A receiver still holds an abridged invitation to the digest in the terms.

The changed tests are as strict, with one exception. The cheat in `lab/check` now skips a letter whose stub was altered, where it used to stop. That assertion judged no payment.

Not tried: hostile trees sent to real processes, a crash during a notary's timed flush or compaction, and high rates.
