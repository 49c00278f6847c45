# Ten million accounts, backups and copies under load

**The problem.** No network had run with a large book, and nobody had measured what a backup or an empty replica's copy costs the payments under way.

**The decision.** The workload `accounts` opens ten million accounts through the log, and draws its payers from all of them. An empty replica copies from a follower, the log that is kept for an absent replica grows with the book, and a backup yields the CPU.
**The goal for p99 during a copy is missed, and the top rate of `accounts` is not established.**

These are single runs, with every process on the same four cores, and a disk that others were using. `lab/scripts/upkeep.sh` repeats them. Each p99 is that of one second, against the few seconds before.

| | Goal | `corridor`, 10 million an hour | `accounts`, 8 million an hour |
|---|---|---|---|
| p99 during the first backup, ms | 1.5x | 153, against 147 to 169 | up to 437, against 110 to 239 |
| During the second | 1.5x | 244, against 210 to 232 | up to 263, against 138 to 243 |
| While an empty replica copies | 1.5x | up to 388, against 161 to 272 | up to 506, against 148 to 202 |
| The copy, until the replica is ready | | 1.8 s | 13.3 s |
| A replica's stop and start, until it is ready | 10 s | | 4.7 s |
| Missing from a follower when every voter is frozen at once | 1 s | 53 ms, and none | |

On those cores `corridor` passed at 20 million an hour and failed at 26. The copier shared the cores with the nodes that it was measured against, which a real one would not, so we cannot say how much of the copy's cost is its source's.
The last row compares the follower's disk with the best voter's, over loopback. A real line adds its delay.

## Every run of `accounts`

| Rate, million an hour | Result | Beside it on the machine |
|---|---|---|
| 4 | 95.9% paid, the rest `busy`, no breach | The whole of CI |
| 8 | 60% paid, and 41,332 breaches, with 38,890 senders never told. Nothing was paid after 52 s. | A load average that reached 2,170. We deleted the record before we read the breaches. `corridor` failed likewise in such a spell, with only late refunds and unanswered orders. |
| 8 | Passed, at 0.75 ms of CPU a payment. The first backup above is from this run. | Less |
| 8 | Passed, at 0.74 ms. The rest of the column above is from this run. | A build, for its first 15 s |
| 21 | 52% paid, most of the rest `busy`, no breach, at 0.73 ms. `corridor`, just afterwards at that rate, paid 34% at 0.70 ms. | The whole of CI |

Opening the accounts took 206 to 263 s. A replica then has 1.2 to 1.5 GB of memory at its peak, and 100 MB on disk. Only the accounts that will pay are funded.

## What each change gained

| Change | Before | After |
|---|---|---|
| A leader keeps 32 bytes of log for each account, for a minute after a replica goes | A restart took 16.1 s. Its 4 s of loading outlasted the log, so it copied and loaded the whole book again. | 4.7 s |
| A plain number skips the search for its likenesses | 22% of loading, by a profile | Not timed apart |
| An account's row leaves out the wallet's key ([the first revision](membership.md#the-format-gate)) | | 64 bytes fewer in each row of a snapshot. Not timed apart. |
| An empty replica copies from a follower | | Not measured against the leader as the source |
| The driver's stream of events begins after the funding | The first payments waited 4.5 s behind those events. | The first second's p99 was 0.8 s. |

A wallet remembered every named account that it had looked up, for ever. It now keeps the last 262,144 or so, and any other costs one read. The audit made a record for every customer, and now follows only those that the ledger speaks of.

## Backups

A backup copied both of the log's files whole, at up to 64 MB each, and began again from nothing whenever Pebble or the archive moved a file at the wrong moment. It now copies only the live records, and each try keeps the files of the last.
It syncs every 2 MB, and runs at a low priority. We did not measure those apart.

**It is incremental in the history, and only partly in the book.** Twelve seconds after a first backup of 112 MB, the second copied 70 MB and kept 57. Random payers soon make Pebble rewrite every table, and the log and the open segment are always copied.
So a run costs the new history, up to 96 MB, and up to the whole book. A follower is the way to have a current copy.

## What is left

- A provider can open only 16.7 million accounts through its wallet. A hundred million would need that limit raised, and by these figures some 40 s for a start.
- A source reads a snapshot on its core's thread, and nothing paces it. That is the first thing to try for p99.
