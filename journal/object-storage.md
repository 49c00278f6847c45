# Archives in object storage

**The problem.** Records must be kept for five years, and nothing deleted an archive. At a million hops an hour each replica's disk took 6 TB a year, and somebody had to move it by hand. A backup could go only to a folder.
A wallet kept every bill and payment of Open Payments in memory, and stopped at 4 GiB.

**The decision.** The archive's folder stays, and becomes a stage on the way to a store. A job that nothing waits for uploads each volume, reads it back, and deletes it here. Readers see the store as more volumes.
The wallet moves finished records to [a shelf](#the-shelf) on its ledger. The library is minio-go, by this table, which is of a small program that serves HTTP and makes three calls:

| | No library | minio-go 7.4 | gocloud.dev/blob 0.51 |
|---|---|---|---|
| The program, MB | 9.1 | 11.8 | 32.0 |
| Building what it adds, seconds of CPU | | 26 | 91 |
| Initializing packages, ms | 0.8 | 2.4 | 4.0 |
| Private memory at the start, MB | 1.45 | 2.22 | 2.36 |

Each figure is of one run on a busy machine. Relay had some of minio-go's dependencies already. What it does add to 4,700 nodes is under 0.8 MB each, most of it regular expressions for the names of Amazon's hosts.
The AWS SDK under gocloud also looks for credentials in a chain that ends at the metadata service. With minio-go we name one source.

## What a store is asked

A store has five calls, and a folder (`file://`) answers them too. A write first looks for its key, and then sends `If-None-Match: *`, which S3 answers with 412 if the key is taken. A large one goes in parts, with the condition on its completion.
Each request carries an MD5 and a SHA-256 for the server to check. We trust neither, and read every byte back.

We first thought of showing the store as a whole file system, under the existing code. That code renames, links, sets aside and keeps hidden files, none of which a store can do. So a `Mount` only reads, through a cache of 16 MB.

A store that hangs costs one request five seconds, and the calls after it fail at once for five more. Only "no such key" is taken for absence. A missing bucket, or an answer that is cut off, is a failure like any other.

## Copies that never collide

A restore seals a volume again under the same name, and a damaged copy must be mended, but nothing in a store may be replaced. So a stored copy is named for its volume *and its seal*, and the seal is written last.
To a reader each is just another volume with those cursors, which it already knew how to choose among, and to cut short at a restore. Two replicas write the same key only with the same bytes.

## One copy for three replicas

Replicas end their blocks at different records, so their volumes differ in every byte.

| Option | The store has | Why not |
|---|---|---|
| Each uploads its own | Three copies | It triples the bill for good. A firm that wants that gives each replica its own prefix. |
| The leader uploads | One | A change of leader needs a protocol, and a follower still cannot delete unread. |
| **The first uploads at once, and the others wait** | One, and more while the first is down | Chosen. It needs no message. |

A later replica waits until its volume is 1.5 or 1.75 horizons old. If the store has those cursors by then, it checks the stored files against their seals, compares every record and certificate with its own, and deletes. Otherwise it uploads.

## Deleting the last copy

A replica cannot know whether its copy is the last, so every deletion needs `only_copy`, versioning, and a probe that the store refuses an overwrite. The deletion is in the same job as the reading back. Nothing that was remembered counts.

- **A repeat,** after a crash, finds the objects there and compares them again.
- **A takeover** changes nothing, since leaders have no part in it. A second process of one replica writes the same bytes under the same keys.
- **A restore** leaves the store with volumes of the lost history. They are cut short as a folder's are, and never stand in for a volume of the present history. A backup in a store first sends the volumes that are still on their way, or the ledger could not be restored from the store alone.
- **A wiped store** loses history, and no money. The digests of keys never leave the data folder, so a repeat gets `too_old`.

A notary must know that it has its closings before it votes. Our first design listed the store for that, which would have put the store on the path of every restart. It now keeps one small file of the deadlines that are stored, and checks that by samples.

## Quiet accounts

A statement opened every volume, and in a store each costs three or four requests. A record could name its account's previous one, but old volumes lack that, and it leads only backward.
So a replica makes *guides*, which say for each account which ranges of cursors have it. They use the segments' own tables. Eight merge into one, twice, and those of 64 volumes go to the store.

These are single runs against SeaweedFS on the loopback address, on a busy machine, each with nothing cached. The same 7,300 transfers were in one volume, beside six that were nearly empty, and then in 359. The quiet account had two.

| | One volume: requests | ms | 359 volumes: requests | ms |
|---|---|---|---|---|
| A quiet account's history | 3 | 8 | 9 | 11 |
| A receipt | 3 | 10 | 3 | 5 |
| A repeat of an old key | 3 | 8 | 3 | 5 |
| Every record, as an export reads them | 32 | 1,902 | 1,220 | 5,779 |
| Verifying | 39 | 124 | 1,221 | 2,763 |

By the last two rows, the history would have taken some 1,200 requests without guides. A distant store multiplies the requests by its round trip, since they are made one at a time.

## Old balances

An export [worked back from the present](bugs/1529-export-reads-thrice.md), since the ledger kept no other balances.

| Option | Why, or why not |
|---|---|
| Each record has its accounts' new balances | An export would search the archive once for each account. |
| Each volume gets a file of what each account gained, merged as guides are | It could be made for old volumes too. But a day five years old would add up a hundred such files for each page of accounts. |
| The wallet keeps each day's balances in its rows | They would stay in every replica's data folder for good. |
| **A replica writes a sheet of balances to its archive each day** | Chosen. The export's arithmetic is unchanged. |

We expected a sheet to need a checkpoint, so that all its balances were of one moment. It does not, since the export already took each page of accounts at a cursor of its own. So a sheet is just the pages that a wallet would have been given, one in each tick.
A request names the least cursor and time that will do, and the present page is always a right answer. That is the answer if a sheet is missing, forged, out of reach, or has its pages in other places than the last one had.

- **A restore** outdates a sheet that goes beyond what the backup had surely committed, by the guides' rule.
- **A takeover** may change the sheet in the middle of an export. The wallet asks each time for no less than the last page's cursor, and reads the history between them.
- **A repeat,** after a crash, begins the sheet again. It has its name only once it is whole.
- **A time that was set back** keeps earlier sheets from being chosen by time.

A quiet ledger makes one only after as many changes as it has accounts, so the sheets stay far smaller than the history.

## A name that the store has broken

SeaweedFS, [killed in the middle of a write](bugs/4202-a-key-that-a-store-has-broken.md), may leave a folder for a key's versions with no note of the latest. We made one by hand. The key is then not listed, a read says that it is absent, and each conditional write gets an internal error.

| Option | Why, or why not |
|---|---|
| Write it without the condition, or delete it first | If the error was a passing one, that replaces or hides another replica's object. |
| Volumes, closings, guides, manifests and the probe each get a second name | Five changes, and each reader must know. |
| **The bucket tries `KEY~2`, and shows that as `KEY`** | Chosen. A write's first look is now a listing of the key's names, so it takes no more requests. |

Our first version went on to the next name only if a look at the key failed too. It does not: the look says "absent". Two writers can now both succeed, if one has three internal errors in a row and the other none. Those of a volume have the same bytes, and those of a closing the same verdicts.
Two backups at once could spoil each other's manifest in that way, which leaves the one before, and the bucket's versions.

## The shelf

[Two designs](interfaces.md#what-was-left-open) had been given up. This is the third that that page asks for. The keys of a wallet's rows that begin with sixteen bytes of 0xff take none of its quota, are left out of a start's reading, and can be read by range in both directions.
The ledger sees a hash of each record's account and kind, its time, and three characters of its secret, which is what orders a list.

A record is shelved in one write, and never comes off. So a reader takes its view of the rows first and fetches afterwards, and can miss nothing. The danger is code that takes a missing row for an answer. There were three such places:
a repeat of a payment would have been told that its quote had expired, a restore would have charged an old payment to its grants again, and a bill of an earlier release would have been imported again, open. Each now recalls the record first.

We first stamped each bill with the time at which it ended. Nothing needs that, since a completed bill takes no offer.

## What went wrong on the way

- A notary's backup failed when a closing left for the store between a listing and a read, since the store's listing was cached. A miss now lists again.
- A paused store seemed to hang the nodes' jobs for three minutes, with no alarm. The store had not stayed paused. It shared an orphaned process group with the test, and in a group of its own it does.
- Each volume cost two listings of the whole store, so a backlog of tiny volumes drained more slowly than it grew. One job now ships 32.
- One object that the store could not serve kept every later one on the disk. SeaweedFS leaves such a key if it is killed at the wrong moment, which two of nine runs of the test of kills seem to have met. The rest now go on, and that one gets [another name](#a-name-that-the-store-has-broken).
- One early run of the test of restores waited three minutes for a replica to ship, with no error in any log. That fits [a price's trace that held the ledger's floor](bugs/4560-a-trace-holds-the-floor.md) whenever a run crossed a tenth minute of the clock. We first blamed that for a run of 452 s in CI too, but such a stall would have failed it. The test takes 45 s with the race detector when it has cores, and took 538 s on one busy core, so it was probably starved. In that run its wait for the first statement after the restore took 173 of its 180 s.

## Years

With the store, `years` counts all of each data folder, and nobody moves files. Its first runs missed on disk. We had taken that for logs and tables that were still filling, which was wrong. Sampling each kind of file showed two causes.

| Cause | How it showed | The change |
|---|---|---|
| [A price's trace held every ledger's floor](bugs/4560-a-trace-holds-the-floor.md) | The history at hand tripled in two minutes. | The trace's deadline is in the past. |
| Replicas kept the store busy with listings and checks, which cost more with each volume | Volumes waited ever longer to leave. | The next table |

These are single runs of all 470 processes at 1 million an hour, with the store, on four cores of a busy machine. The figure is the megabytes of segment files that were waiting to leave.

| Each row adds to the one before | At about 200 s | At about 450 s |
|---|---|---|
| A scrub of a short horizon looks at one volume, and the probe is made only before a deletion | 75 | 226 |
| Four sweeps in a horizon, and not 24 | 65 | 158 |
| A sweep lists only the latest names, and the whole store once in a horizon or in five minutes | 18 | 81 |

The last run was level at 18 until 300 s, and level again at 80 to 88 from 420 s. We do not know what caused that step. The cores were nearly full, and in the simulated cluster a volume takes the same number of requests whether the store has 30 or 300.
We also tried ten seconds between scrubs, but the test of rot then waited too long. A notary now reads about one stored closing a second, where with a horizon of two seconds it read 128. We did not measure that by itself.

| Run | Hot disk | Memory | p99 | A restart | Its other marks |
|---|---|---|---|---|---|
| `--on corridor --seed 5706`, 4 million an hour for 900 s, on three cores | 1.04 | 1.03 | 0.58 | 0.96 | No breach. **It failed,** since it paid 99.6% where 99.9% is wanted. |
| All 470 processes, `--seed 5705`, 1 million an hour for 540 s, on four cores | **1.40** | 1.03 | 0.97 | 0.84 | No breach. 98.9% of late payments were within a second, where 99% is wanted. |

The mark for each ratio is 1.1. The second run's miss is nearly all that step.

**On 32 quiet cores it passes.** `--seed 5711` at 4 million an hour for 540 s, at a98c3563, paid all 600,000 honest payments with no breach. Hot disk grew 1.03 times, memory 1.04, the p99 1.09 and a restart 0.98. That is one run, and the p99 is near its mark.
Connectors' disks grew from 14 to 25 MB in all, which is far below their bound of 128 MiB each. An earlier run of 660 s, before the sweeps were made cheaper, had not finished reading the store 140 s after its last order, and was stopped.

The first run refused 2,994 orders as `busy`: some 270 just after a replica was restarted, and some 2,700 within a few seconds at 500 s. No ledger stopped for more than 0.7 s. At each sweep the six followers compared their volumes together, which took about two seconds of CPU, and the refusals came during one such burst. The other bursts refused nothing, and we do not know why that one did.
An earlier run of that command on two cores had 12,000 failures within 80 s, and its record is gone. Such refusals are the likely cause, perhaps when ten minutes of history left at once, but we have not shown that.

**What is not shown** here is the whole network at 4 million an hour, which needs eight quiet cores. Nor have we compared a run with one that has no store.

## The test of kills

`TestArchivesOutliveKillsOfNodesAndOfTheirStore` has a horizon of two seconds, so each replica makes three volumes a second. Since the fix of broken names it has passed six times, and nine more runs were stopped by a time limit of ours before they had a verdict.
On one core it failed twice. In the run that we watched, the store got a fifth of that core, and took about two volumes a second. So it is now among the timed tests. It used to wait for the count of volumes to fall, and now waits for the oldest to leave.
