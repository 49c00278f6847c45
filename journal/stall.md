# Why a minute at the top rate stalled

**The problem.** `meridian` passed at 66 million an hour for 20 s, and stalled within 60 s at 60 million ([bug 1620](bugs/1620-a-minute-at-the-top-rate-stalls.md)).

**The cause is the disk.** At that rate the nodes write 530 MB a second, which is 32 KB a payment, and all 130 logs share one virtual disk with one queue. Three things of ours made a slow moment worse:

1. A checkpoint synced all its history at once, up to 64 MB. Every commit on the machine waited behind that.
2. A ledger's three replicas apply the same log, so they did so at the same moment.
3. The log that comes during a checkpoint is written again, as the first record of the other file, and commits wait for that. So a slower disk made checkpoints longer, and was given more to write.

**The decision.** The history is written for each 2 MB of log (`Group.spill`), and synced a megabyte at a time (`segment/trickle.go`). A checkpoint then has little left to write. Each replica has a threshold of its own.
Since the history no longer waits in memory, a checkpoint waits for sixteen times its waste, and not eight.

`meridian` at 60 million an hour, seed 16401, on 32 cores, one run of each by turns. They were ended before their audits. The second has the first two remedies.

| Seconds | 0f8143a6: paid a second | a write took, ms | MB a second | 5912fa46: paid a second | a write took, ms | MB a second |
|---|---|---|---|---|---|---|
| 30 to 35 | 16,957 | 0.4 | 562 | 15,829 | 0.4 | 507 |
| 40 to 45 | 16,850 | 0.4 | 535 | 15,359 | 0.4 | 528 |
| 45 to 50 | 15,324 | 1.8 | 465 | 16,093 | 0.4 | 521 |
| 50 to 55 | 11,175 | 4.7 | 385 | 15,703 | 0.5 | 517 |
| 55 to 60 | 11,026 | 7.5 | 392 | 15,970 | 0.4 | 525 |

**One pair does not prove that the stall is gone.** We cannot see the host, which may have had its own reason to slow the first run. Both runs also refused up to a tenth of their orders in some seconds, with five cores idle. That was the wallets' old gate.

With all the remedies, 24c26c46 ran at 57 million an hour for 60 s, unaudited, on a busy host. A write took 0.3 to 0.9 ms throughout. But that says little, since from the tenth second it paid only 10,000 a second, and refused the rest as `busy`.
That is [another fault](belts.md), and until it is mended no run shows a minute at this rate.

## The evidence for each part

One process wrote 4 KB and synced it every 5 ms, as a log does, while three others appended in bulk.

| The bulk is synced | Bulk, MB a second | The small syncs in a second | Their longest, ms |
|---|---|---|---|
| each 40 MB | 1,300 at first, then 600 | 34 to 119 | 50 to 84 |
| each 1 MB | 740 to 800 | 134 to 138 | 7 to 8 |

The third cause comes from reading the code. We did not measure the spill by itself.

## What it was not

In the stall the cores did as much work as before, the time spent waiting for the disk more than doubled, and dirty pages stayed at 3 GB, far below where the kernel writes them back.
Memory had been written to beforehand. The file system had no journal. No ledger had enough segments to merge.

## Options

| Option | Why not |
|---|---|
| Begin the log's other file when a checkpoint starts, and rewrite nothing | A start, a backup and a restore would all have to join two files. A short checkpoint leaves little to rewrite, and changes nothing that is stored. Not built. |
| Let a spill close a segment too | A backup links closed segments that it has already. One that no checkpoint covers could be closed again, with other blocks, after a crash. So a full segment brings the checkpoint forward. |
| Sync the log's witness once a second, and not ten times | It is about 1,200 syncs a second, and 1% of the CPU. But it bounds what damage can pass for a torn write. |
| `sync_file_range` in place of a sync | It bounds the queue, but leaves the device's cache for some commit to flush. Not built. |

## What is left

**The disk bounds a long run, and the CPU a short one.** A disk that sustains 390 MB a second carries 44 million payments an hour, and 100 million need 900.
By our sums the logs and the history each take 14 of the 32 KB. About half of both is letters and stubs, which every hop keeps so that [a restored ledger can be reconciled](segments.md#where-the-bytes-are).
The next step would be for the history to keep the log's own files as its evidence, and so write those bytes once.
