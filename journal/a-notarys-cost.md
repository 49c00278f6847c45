# What a payment costs the notaries

**The problem.** Seven notaries took 237 µs of a payment's 1,163, and the aim was a third of that. Worse, their cost *rose* with the rate: 172 µs and 86 allocations at 85 million an hour, and 333 µs and 145 at 110 million.

**The decision.** A payment stays a line of its batch, from the wire to the log. A round's batches are acted on whole, so that they are saved in one row. Members take turns to log a second's batches in one entry.

| `BenchmarkBatches`: seven members on real links, 32 wallets, 30,000 a second. CPU of the whole process, in µs a payment | Runs |
|---|---|
| Before | 155 and 136. On a busier machine it fell behind, at 479 and 651. |
| The shorter `Submit`, the smaller record and the table | 162, and 203 while profiled |
| With batches acted on whole, and [gathered votes](gathered-votes.md) | 102 and 105, by turns with the two that fell behind. 78 at 16,000 a second. |

| `lab/cost`, for four members | Before | After |
|---|---|---|
| Allocations | 41.5 | 9.7 |
| Bytes allocated | 20,742 | 10,458 |
| Bytes sent | 1,935 | 456 |
| Digests | 12.6 | 12.5 |

**The aim of a third is not shown.** `small` at 22 million took 156 µs before these changes, and 176 after all but the last, on a busier machine and at half the beat. It has not been run since.

## The cost that rose with the rate

Callers take turns at being checked, 32 answers at a time, and one round took 2,048. Observations were saved in that order. So two wallets' batches of over 128 answers, or any round of over 2,048, cut batches into pieces too sparse for a bundle, and each observation got a row with its own proof.
When the rest of a batch was checked, its first part had to be marked as promised. That untied the whole round's bundle, and wrote every row again. At a beat of 100 ms this should begin at about 75 million an hour.

We first blamed the archive's index, whose spans overflow into single rows at 64 pages, or about 40,000 payments a second by reasoning. That is mended too, with a sieve that spares new payments the search, but was not measured. The profile of the benchmark showed the true cause at once.

A round now weighs an answer at a sixteenth of a signature, and is acted on batch by batch. Observations that are not yet promised have a bundle of their own.

## Each change

| Change | What it gains by itself |
|---|---|
| One log entry a second | Consensus packets a payment on `meridian` at 10 million fell from 0.31 to 0.11, in runs that differed in other ways too. No gain in CPU showed through the noise: 381 and 431 µs against 402 and 385, at 2,800 a second. A member that never logs now delays a batch by 250 ms, and not 5 s. |
| A `Submit` of lines, with a list of lines for each ledger | A member's input fell from about 125 bytes a payment to 55 in the simulator. Decoding went from 4.7% of a notary to 3.5%. |
| A payment of about 200 bytes, from 384, in a table that is read ahead | Finding payments went from about 10% of a notary to 5%. It showed in no total. |
| Closings drawn with less garbage, and no entropy coding | 750 ms and 342 MB became 530 ms and 182 MB, for 131,072 payments. The file is the same size. |

## Where the time is now

This is `meridian` at 10 million an hour, where the notaries take 253 µs of 2,059.

| Share | What |
|---|---|
| 25% | Go's scheduler and monitor, and the thread that reads the links, apart from decoding |
| 24% | Taking, observing, saving and counting payments, with their digests |
| 9% | CometBFT, at 1.6 blocks a second |
| 6% | Signatures of receivers and members |
| 6% | The collector |
| The rest | Sockets, decoding, the store, page faults |

So at the density of `national`, most of a notary's cost is waking, and not payments. Benchmarks of under a minute also leave out closings, which add 4 µs a payment at each member, or 28 in all, and 136 bytes at each.

## Bytes

On `small` at 4 million for 25 s, the notaries wrote 2.1 KB a payment, and the ledgers 17.5. Closings add about 0.95 KB later, and are nearly all that notaries keep. Their contents are hashed and signed, so they cannot shrink. We changed no stored row.

## Not built

- **Logging only a sealed batch's root.** It would save each member 90 bytes written, twice over, and at most a tenth of its CPU. But a member that lacks the batch could not count the block, so the log would need a second way to fetch, and an argument that f+1 honest members still have each batch after restarts on old disks. That is too much for the gain.
- **Showing some members less of a payment.** A member's yes must exclude its own no at the deadline, so it needs each payment's ID, and the deadline that the ID binds. Those are the 50 bytes and the three digests that it has now.
- **Pooled records.** Timers and queues keep pointers to payments that have been forgotten, and a slab would let one undecided payment keep its whole batch.
- **A committee core in a package of its own.** A seat now has a `host`, and no pointer to its notary or to other seats. It is still in package `notary`. Stages are asserted only from waiting to saved.
