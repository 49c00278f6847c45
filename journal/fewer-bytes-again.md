# Fewer bytes again, and a ledger on a disk that is slow for a while

**The problem.** `meridian` passes 120 million an hour with its data in memory, and fails on one virtual disk. A payment wrote 11.5 KB and kept 10.1, where 7 is wanted. Replicas also take over two fifths of all CPU.

**The decision.** Take out of the log what it repeats, make checkpoints rarer, spare each sync one request, and let a hub have more entries under way while syncs are slow.
**The marks for bytes and for CPU are still missed,** and [the last section](#what-stands-in-the-way) says why. We did not run `meridian` itself with these changes.

| For a payment, audited, by turns on four shared cores | 1176ac9b | With these changes |
|---|---|---|
| `small` at 11 million an hour for 20 s, on a disk, once: bytes that ledgers wrote; kept | 10,965; 8,715 | 10,374; 8,299 |
| `corridor` at 20 million for 15 s, in memory, twice: bytes that ledgers kept | 5,347, 5,351 | 4,676, 4,684 |
| … their CPU, as a share of the other roles' | 0.818, 0.776 | 0.736, 0.780 |
| … their memory, MB | 626, 622 | 709, 761 |

Two earlier pairs, without the last few changes, gave shares of 0.799 and 0.795 against 0.780 and 0.743. So the replicas' CPU fell by about 5%, which is near the noise.
**The newer run of `small` failed,** with 94% paid and no breach, and the older passed. Other work was filling the machine by then. In two more pairs both failed: the newer paid 44 and 14%, the second time with 374 escrows held too long, and the older paid 28 and 99%. Once the machine had calmed, the newer passed, and wrote 10,515 bytes and kept 8,038. So those runs say nothing of time, and a loss of our own is not excluded.
`amnesia` on `corridor`, at 4 million on the same machine, had no breach in two runs. It missed its marks in both, and paid 90 and 100%.

## Is it bytes, or requests?

**For the runs that fail it seems to be neither, but the time that a sync takes.** Three runs on a quiet machine were prompt but for a spell of 8 to 12 s in every 30. The disk still took 340 to 380 MB a second then, but each request took ten times as long.
A commit takes two syncs, and a leader let eight entries be under way. The busiest ledger needs about 48 entries a second, by our sums.

| Entries committed in a second, in the test cluster's virtual time | Syncs of 50 ms | 100 ms | 200 ms |
|---|---|---|---|
| Eight under way | 86 | 41 | 20 |
| 24 under way | 131 | 107 | 58 |

The bound of eight is for claims, which must not wait behind much. So it stays wherever a universal escrow is held or on its way, and `universal` gains nothing.

We also had 120 writers each make a direct write and a sync, over and over, on a shared machine's ext4 with no journal. These are runs of one or two seconds, and some repeats were less than half as fast.

| Each write | Syncs a second | MB a second | Requests for each |
|---|---|---|---|
| 24 KB, appended | 20,000 to 23,000 | 520 to 560 | 3.4 |
| 100 KB, appended | 12,000 to 13,000 | 1,300 to 1,400 | 3.3 |
| … into space that was set aside | 10,000 to 14,000 | 1,000 to 1,400 | 2.6 to 2.8 |
| … over old bytes | 21,000 | 2,100 | 2.4 |
| 1 MB, appended | 2,200 to 2,800 | 2,200 to 2,800 | 3.3 |

So while the host keeps up, a sync costs about as much as 100 KB. One run of 14 s fell to 250 to 540 MB a second for 9 s. Another wrote 12 GB with no such spell, so we could not compare the kinds of write within one.

## Where the bytes are

These are one replica's log for a payment of `small`, of 4.57 hops, at 12 million an hour.

| Bytes | Before | After | What the promises need |
|---|---|---|---|
| Sealed stubs, one on each hop | 452 | 452 | All, to put back a lost hop |
| Letters to connectors; to the receiver | 430; 339 | 430; 339 | All |
| Slots' keys, and digests of details | 292 | 292 | 228. The first hop's follow from its note. |
| Trails | 123 | 123 | All |
| The sender's note, grants, keys, names, amounts and times | 523 | 429 | About 300, if each grant were in a file once |
| Verdicts: payments' IDs | 150 | About 50 | None |
| … trees, seals and signatures | 206 | 206 | All |
| Receivers' records | 122 | 87 | About 20, if they cited their escrows |
| Wallets' rows, and the rest | 48 | 48 | All |
| **All** | **2,685** | **About 2,455** | **About 2,150** |

The history's index adds about 320 bytes on each replica, and the notaries keep 0.9 KB. Three copies of the least log, with those, are **8.3 KB.**

## What each change gained by itself

| Change | Before | After | How it was measured |
|---|---|---|---|
| A note shares all of its grant with an earlier note, and a `Prepare` leaves out what is usual | 2,159 bytes of log | 2,065 | The same commands, written again |
| A receiver's record has its origin's key as a word | 122 | 87 | The same |
| A batch cites held escrows by cursor | 2,532 | 2,432 | The log's files after one run of each |
| … to find an old record with its certificate, KB read | 119, 122 | 135, 152 | 300 at random, on two ledgers |
| Checkpoints a quarter as often while the log is kept | 303 bytes to the device | 136 | `corridor` on a device of its own, traced |
| … the nine replicas' memory, MB | 635 | 813 | The same runs |
| A kept file's space is set aside | 2 writes of metadata in a sync | 1 | The same way |
| Eight commands are foreseen before they are applied, the index has no link for a key's first block, and the first pages of accounts are in a list | | About 3 µs of 140 | Profiles, and so a rough figure |
| The keys of a few rows are in memory | Looking for rows was 2.7% of the replicas' CPU on `national` | Not measured | |

**Citing** makes a command depend on the book, which none did. If another command has settled a cited escrow meanwhile, a follower cannot work out the other paths. So the whole batch then does nothing, on every replica, and the leader logs the rest again in full.
A reader needs the `Prepare` of each cited escrow. A batch's escrows came in 3.6 entries on average, so it cites only those of one, and a reading takes three entries at most. To cite those of two would save 28 bytes more, and all of them 50.

## What failed, and wrong guesses

- **"A recent fix allocates 5 KB more for each payment."** It was 1.4 KB at most. `lab/cost` charged a ledger for the simulator's files in memory, which were 42 KB of its 103, and grew by steps. They are no longer charged, and the budget fell by a third.
- **The grant had been shared once.** Packing the stub put its signature where a note looked for an earlier note, so each note had carried 81 bytes more since.
- **We expected space that is set aside to raise the disk's rate.** That did not show. We kept it since a sync's requests wait for each other, and it has one fewer.
- A test failed because rarer writes moved its random numbers, and showed [bug 7860](bugs/7860-the-lead-moves-twice-among-slow-disks.md).

## What stands in the way

**Bytes.** Three fifths of the log is ciphertext and keys that let any hop put back the others. 7 KB needs a weaker promise, or fewer than three whole copies, and then one backup would not serve a restore. Each of these is worth 1 to 2% of what is written, by our sums:

| Option | Why it was not built |
|---|---|
| Work out a first hop's key and details from its note | Two more digests on each replica, and the wallet's note would be part of the log's format. |
| A receiver's record cites its escrow | The escrow may be refunded first, and the record must still be written. |
| A tighter record in the history, of 30 bytes where it has 39 | A fourth version of a block. |
| A notary's index points into its pages | A damaged old page would then cost it its store. |

The driver also writes 2.5 KB a payment to the same disk, without syncing. We do not know whether that reaches the disk during a run.

**CPU.** On `corridor` no function of ours has 4% of the replicas' time. Sockets and TLS are a seventh, digests a twelfth, and decoding and encoding an eighth.
A leader could send each entry's digest, which would spare the followers 2 µs, for a new version of the entry. On `universal` a tenth of the replicas' time is the checking of claims, which is already done in batches by key.
