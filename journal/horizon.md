# A ledger that forgets

**The problem.** Nothing ever left a replica. Its disk, its filters and the copy that an empty replica needs all grew with the ledger's age, and forgetting a slot would have let an old key pay again.

**The decision.** The log has a floor. Commands see only the records above it, and a digest of each key that carries no time. Segments below it leave, a merged index at a time, as signed volumes. Reads go on into those, in jobs.
So the archive can be slow, full or gone, and the only cost is an answer that says so.

| `years --on corridor --seed 1707`, 1.5 million an hour for 540 s, a horizon of 36 s | From 180 to 270 s | From 450 s | Ratio; the mark is 1.1 |
|---|---|---|---|
| Hot disk, MB | 320 | 363 | **1.14, missed** |
| … of ledgers; of notaries; of connectors | 175; 143; 1.8 | 186; 175; 2.3 | 1.06; 1.22; 1.24 |
| Memory, MB | 629 | 658 | 1.04 |
| p99, ms | 447 | 632 | **1.41, missed** |
| A replica's restart, ms | 426 | 293 | 0.69 |

The audit read every replica's archive and found no breach. The ledgers kept 1,640 MB in all.
We have not found what grows in the notaries' stores, nor whether it levels off. The run had four cores, which the whole test suite shared from about 260 s, so **its times say little.**
An earlier run at twice the rate (seed 1703) was starved in its early window, refused 8% of its orders as `busy`, and gave 1.24 for hot disk and 1.05 for memory, with no breach. We stopped a third that was starved too.

## Who decides that a record is forgotten

Replicas cut their segments at different records, and one's archive may be full. So what a replica has cannot decide a command.

| Option | Why, or why not |
|---|---|
| The floor is the log's time less the horizon, as first planned | A ledger that is down for a week forgets its last day in its first entry, before any wallet has read it. A clock that leaps a year refuses every UUIDv7 for a year. |
| The same, but it moves at most twice as fast as the ticks | It only puts the second harm off by a day. |
| **Marks in the log, which become the floor after a horizon of service and of log time** | Chosen. It costs one entry each 15 minutes. An upgraded ledger has no marks, so it keeps everything for its first day with no special case. |

A mark's time is the latest deadline or expiry so far. That gives one invariant, that whatever is forgotten has expired, and it is why **a connector's slot costs nothing**: a repeat of its `Prepare` is refused as expired,
and a `Void`, `Find` or `Probe` that names the deadline can tell an empty slot from an old one. The price is that one payment with a long deadline holds the floor for that long. That is nothing beside a day, but it surprises a test whose horizon is seconds.
To give such slots digests instead would have made every connector's `Prepare` look among the digests, which grow for ever.

## Keys that carry no time

| Option | Why, or why not |
|---|---|
| A table that a segment leaves behind, as [first planned](segments.md) | One replica would have the record and another the digest, so a collision would make them differ, and the digest would have to be too long to collide by design. |
| Rows in Pebble | Its filters are read whole, a file at a time, and random keys are compacted again and again. That is what segments replaced. |
| **A second log of segments, written as each record is** | Chosen. Every replica has the same digests, so 12 bytes will do: a collision refuses a fresh key on all alike. Crashes, merging, backups and copies came free. |

Only the last was built. A key takes **26 bytes on each replica, and the goal was some 16:** 12 for the digest, and the rest for its index and filter. `years` measured 7.6 and 7.9 bytes a payment, with three replicas and a tenth of the keys.
Keeping only the last four bytes in the block would save eight, but a copy could then no longer make its own index. The block's number also says in which volume to look.

## The archive

A volume is one run with its merged index, and opens as a log. So there is one reader, and a search asks one filter for each quarter of a horizon. With single segments a busy ledger would have had some 20,000 to ask for each day.
Its seal lists each file's SHA-256. So verifying needs no knowledge of the records, and covers the indexes too. We did not build the plan's format of protobuf records with totals: it would have written everything a second time.
On one file system a volume is made of hard links, and writes nothing. That needed one more rule, since a start may reopen the last closed segment: only one that a stored checkpoint has as closed may leave.

**An empty replica** is sent only what is at hand, or its catch-up would grow with age. It then fetches the volumes from its peers. It must not fetch those that its operator moved away, so the archive notes up to where it has ever been whole.
One rule then covers a new replica, one that was down for long, one that was restored, and a lost archive disk.

**Evidence goes to the archive too,** unless `retention` says otherwise. To drop it at the horizon would save over half the bytes. But with nightly backups and a horizon of a day, an ordinary restore could then not be reconciled.

## Bytes

`bench` now adds what each replica says is still only in its log, so short runs no longer understate the ledgers. In the run above, for a payment of three hops:

| Bytes | Kept, with archives | Of that, evidence | Of that, never leaves | Written, as the kernel counts |
|---|---|---|---|---|
| Nine replicas | 7,296 | 4,062 | 7.6 | 17,275 |
| Four notaries | 515 | | | 5,995 |

So `corridor` keeps 7.8 KB, or 3.7 with `retention`, and writes 23 KB. The 17 KB that was given as written for `meridian` was only the growth of its disks, so **the goal of 18 KB written is missed too.**
We have no new figure for `meridian`: on four shared cores its 470 processes starved, and paid 0.6%.

**The goal of 6 KB is still missed, and this work shrank no record.** [The budget](segments.md#where-the-bytes-are) stands: without any evidence, the ledgers alone keep about 7 KB of a `meridian` payment, because three replicas each keep 4.43 hops.
What is new is that the operator need not keep three copies. One replica's volumes are the whole history, and any replica can read them. One copy is a third of the ledgers' figure. `kept_bytes_per_payment` still counts all three.

## What the tests found

The first 1,020 seeds of `sim --horizon` passed, and 449 of 450 with `--restore`; the other is [the audit's fault](bugs/1700-restore-audit-settles-before-a-wallet-has-checked.md). They missed the first two of these.

- **An order that was answered `pending` never ended.** `lab/check/run.py --horizon 3` found 56 in its first run. The order was only a row, its wallet was down, and its key became too old for even a void.
  The leader now looks in its archive, and logs its word that the slot was never used, as it does for a refund whose sequel is missing. The next run found 12 more, whose void had left just before their row was written. The third passed, on the same seed.
- **A receiver's record was filed twice,** when an escrow was held for longer than the horizon and its wallet restarted. We had seen that on paper, and had wrongly let it pass to save eight bytes in the log. Later seeds found it.
- **Retention stopped shedding,** because releasing segments ended the block whose time it went by. An old test caught that.
- **Nothing left a ledger whose deadlines were longer than its horizon.** Overdue runs were merged so that a full archive would not slow look-ups, and each merged run then reached beyond the floor. They are now merged only when there are 96.

## What is left

- `years` has not been run at its full size. A wallet's Open Payments rows still grow for ever ([1080](bugs/1080-rows-are-all-in-memory.md), [1100](bugs/1100-paid-records-fill-the-rows.md)), as do a ledger's charters, one for each committee.
- A payment can be returned only within the horizon. The leader's word from its archive, as for a void, could lift that.
- A reader asks only the leader's archive. Replicas that share one folder each write their own volumes to it.
- The simulator never moves volumes away or damages them, and has no webhooks. Tests of the ledger and of the API cover those one case at a time.
- Bugs [1701](bugs/1701-a-one-way-wallet-reads-the-archive-at-each-start.md), [1702](bugs/1702-a-time-that-was-set-back-holds-the-floor.md) and [1703](bugs/1703-a-lost-volume-has-no-way-round.md).

No test was deleted or replaced.

## An independent trial

Somebody who had written none of this read each caller of a slot or of history, asking whether it could take "forgotten" for "empty". Reading found more than the runs did.

| Bug | What went wrong | State |
|---|---|---|
| [1860](bugs/1860-a-paid-order-is-found-as-refunded.md) | An order that paid at its second attempt was closed as refunded, if its key was dated ahead. | fixed |
| [1861](bugs/1861-a-far-expiry-outlasts-its-record.md) | A connector's escrow that expired beyond the horizon was paid twice. | fixed |
| [1862](bugs/1862-a-quiet-export-closes-at-zero.md) | The export of a quiet period closed at the cursor 0. | fixed |
| [1863](bugs/1863-an-old-transfer-lacks-funds.md) | A desk's old transfer was told that it lacked funds. | fixed |
| [1864](bugs/1864-a-record-out-of-reach-is-taken-for-none.md) | An incoming payment whose record is out of reach is judged afresh. | open |
| [1865](bugs/1865-a-halt-is-not-logged-after-a-restart.md) | A halt was not logged after a restart. | fixed |

`orders.pml` has no marks, digests or archive, so `floor.pml` now models those. It was written after the first two bugs were found, and fails with either.

| Run | Result |
|---|---|
| `run.py --seed 1860 --horizon 3 --standbys`, 60 s | It passed, with 6,095 paid. |
| `setbacks.py --seed 1862`, `restore:B:2:live`, a horizon of 3 s | It passed. |
| `--seed 1864`, `restore:B+C:20` | It failed by bug 1865, and passed once that was fixed. |
| `--seed 1861`, `restore:B:40` | **It failed on time alone:** 78 refunds were over 2 s late, and 12 of them over 5 s. It was not run again. |
| `corridor` at 0.3 and 1.5 million an hour, a horizon of 8 s, and the middle ledger dead for 45 s | All 31,668 orders were told an outcome. Before the leader's word for a void, such a run had left 1,879 untold. The audit's only breach was the escrows held through the outage, 9 and 22. |
| `sim --horizon` from the seed 186000, and with `--restore` | 63 and 60 seeds, with no failure seen. |
| 220 copies of a real archive, each with a file changed, cut, lengthened, removed or added, or a volume removed, swapped, renamed or taken from another ledger | `relay archive verify` refused every one. |
| Three replicas whose horizons differ and change, with power cuts, lost disks, leaps of up to two days, and volumes moved away and back | In 60 seeds no transfer paid twice, and the history was whole. |
| A lone replica, restored twice beside its old archive | In 60 seeds the history was right, and the archive verified. |

In the run that was late, all three committees were late together, for 32 s, from half a minute after the ledger had opened. Meanwhile calls that need a commit took some five times as long, and quotes were quicker than before.
That points to the machine's disk, which other work shared, but we have not shown it.

We did not try a folder of 701b10d5 under a short horizon, a follower's copy as segments leave, or Open Payments, payrolls and a bank beyond the horizon. For the last three we only read the code.
With a horizon under two hours, an upgraded ledger may forget an escrow from before its first mark while that has yet to expire. Bugs 1700 to 1703 are still open.
