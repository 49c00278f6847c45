# Writing each byte once

**The problem.** `meridian` passed 120 million an hour for a minute with its data in memory, and failed on a disk. A payment wrote 22 KB, and the disk sustained about 400 MB a second, which is 12 KB at that rate.
Each hop went into the log and again into the history, on three replicas. A notary wrote each batch six times.

**The decision.** A busy replica keeps its log's files, and its history is an index into them. A busy notary appends its blocks and pages to files of values, and Pebble has only pointers. Stubs are packed.
**The bytes written nearly halved. The bytes kept rose by 7 to 8%, so that mark is missed,** and [the last section](#what-stands-in-the-way) says why.

| `small` at 30 million an hour for 25 s, on ten cores, one audited run of each by turns | 9966010b | With these changes, and all others up to then |
|---|---|---|
| Written for a payment, bytes: ledgers; notaries | 16,298; 2,699 | 9,132; 1,427 |
| Kept: ledgers; notaries | 7,997; 807 | 8,494; 915 |
| The ledgers' syncs | 0.15 | 0.11 |
| The ledgers' CPU, µs | 322 | 291 |
| Their memory, MB | 1,747 | 2,098 |
| Time to pay, ms: median; p99 | 247; 451 | 229; 391 |

**On a real disk, `meridian` still does not pass 120 million for a minute.** These are single runs on 32 cores, each on another host.

| Commit | Written; kept, KB | Paid | What the disk did |
|---|---|---|---|
| 9966010b | 22; 9.6 | 71% | It took 650 MB a second for 12 s, and then about 410. |
| The history refers to the log | 14.1; 10.6 | 90% | It took 465 for 24 s, and stalled twice. The network stayed late in between. |
| 62c1e34a, with the notaries' files and the stub too | 11.8; 10.3 | 76% | It took 385 for 22 s, with a p99 of 420 ms, and then 225 to 275 for 24 s. |

Each host seems to absorb about 10 GB, and then to give between 230 and 420 MB a second to all 120 replicas. The worst of those is 7 KB a payment, which is less than three copies of the log.

## What each change gained by itself

These are single runs of `small` at 30 million, but for the second row. Counts of bytes repeat within 1%.

| Change | Before | After |
|---|---|---|
| The history refers to the log | 16.3 KB written by ledgers, and 8.0 kept | 9.8, and 9.0 |
| The witness goes to the disk with the log's sync | 10 syncs a second on each replica | 1, by construction |
| A notary saves a block once, and not as locked and again as decided | 246 bytes in each member's log | 191, by the rows' sizes |
| … and with its blocks, pages and index in files of values | 2.69 KB written by notaries | 1.45 |
| A follower that commits do without is sent its entries with the heartbeat | 0.10 syncs by ledgers, and 0.51 packets | 0.08, and 0.46 |
| A packed stub, whose grant's times are outside the sealing | 9.83 KB written by ledgers, and 9.00 kept | 9.13, and 8.49. About 0.15 of each is from the longer run. |

## The design

The roofline is one copy of each command on each replica, which was 2.68 KB of a payment in `small`. A record that refers to the log takes 27 bytes, and its keys about 25 more.

- **The file is the log's own.** The history gives it a second name, by a hard link, so the log knows nothing of how long it lasts. A segment has at most one such file. So volumes, backups, mirrors and object stores each needed only one more suffix.
- **A record names whole commands,** by an entry and a number. A checksum then covers all that a reader takes, and the entry's form did not change. Each block lists its entries, with half their SHA-256, so the chain of digests still covers every byte.
- **The log goes on in one file past checkpoints,** up to 64 MB. That also ended the rewriting of its tail at each checkpoint. An escrow that is held while the file changes is written whole, as before. That was under 2% of the bytes.
- **Each replica chooses for itself.** A quiet log has small syncs, which are cheaper over old bytes, and a flood of refused commands must not fill the disk for good. So a log is kept only above 100 KB a second and 16 KB a sync, and while half of it makes records.
- **Retention.** A kept log mixes what must last with evidence. With a `retention`, a replica therefore writes as it did before. If one is set later, each volume is copied with whole records, and sealed again under the same digest.

**What it costs.** These are from one hub's follower after the runs above, with its files in the system's cache.

| | Whole records | Records that refer to the log |
|---|---|---|
| To find one at random, with its certificate | 76 µs | 298 µs |
| For each record of a customer's history | 64 µs | 232 µs |
| For each in a walk of them all | 4.5 µs | 4.6 µs |
| For each in a copy, at its source | 0.3 µs | 0.6 µs |

The log bypasses the system's cache, so the first reading of an entry goes to the disk. A replica keeps its last 8 to 32 MB of entries for that reason, and an account's walk pauses after 8 MB.
A sync that lengthens its file also writes the inode, so the disk gets 3.2 requests for it, and not 2.
A command that repeats an old one finds its record in the same way, on every replica, so a flood of those costs four times what it did. Nothing charged for that, which was [7500](bugs/7500-a-wallets-repeats-rob-a-connector.md). Now only the leader reads it, in its caller's turn.

**A notary's files of values** need no log of their own. Pebble's files are wrapped, so that none is written to until the values so far are synced. No crash can then leave a pointer to nothing, and a torn end needs no repair. Rows are dropped in order, so a file is needless once no row is left up to its last key. A payment with a far deadline therefore keeps a file, with its blocks, for as long as it keeps its page.

**The spare follower** had synced each entry. Its leader now keeps them back, as one append, and sends that at once if a commit has taken twice as long as usual. Over 40 seeds of the ledger's test cluster, replacing a leader that was killed took 32 ms against 30, and one that fell silent 623 against 656.
A commit is then as quick as one follower, and not as the quicker of two. That did not show in `small`, in one noisy pair.

## Options

| Option | Written and kept by ledgers, KB of `meridian`, by our sums | Why not |
|---|---|---|
| As it was | 18 and 9 | |
| Routes go to a second file at the commit, and records stay whole | 13.7 and 9 | Two syncs for each entry, and a torn write across two files. It misses both marks. |
| Only the evidence refers to the log | 12.7 and 12.7 | Retention would be free, but far more is kept. |
| Records refer to ranges of bytes | 11.1 and 11.1 | Names, times and seals stay twice, and each range needs a checksum. |
| **Records refer to commands** | **9.8 and 9.8** | Built. |
| The follower that commits do without writes no log, and two replicas keep the evidence | 13.2 and 7.3 | That follower must write its backlog before it stands in. One backup would no longer serve a restore, and a leader might lack what it is asked for. |

| For a notary | Why not |
|---|---|
| Rarer compactions | They were 46 of 380 bytes in a replay of one member's rows. Eight times rarer saved all of that in the first minute, and a quarter by the fourth. |
| Pebble's own files for large values | They are written at a flush, so each value is still in its log too. |
| Short fingerprints in the index | They must be keyed, or a wallet could make two payments collide. That saves 22 bytes of 190. |

## What failed, and wrong guesses

- **The first copy made each record whole,** so that its reader needed nothing new. That took the source's core 8.2 µs a record, while it may be the follower that commits wait for. A copy now takes the entries along.
- **The older of the log's two files had been evidence by chance.** When the newer one is lost, the older shows that the replica had come at least so far, and a ledger then waits for it. With files of 64 MB that says little, and a test found it. The witness now names the last checkpoint.
- **The early checkpoint that begins a kept file trimmed the log,** so a follower that lagged by a megabyte needed a snapshot. It no longer trims.
- **The notary's new rows broke going back to the last release,** which an upgrade that replicas refuse depends on. CI found it. They are now written only once a ledger of this release has linked.
- We expected the entries to compress. Deflate saved 12% in pieces of 32 KB, and LZMA 19% over 4 MB. A `Prepare` has about 30 bytes that are not hashes or ciphertext.

## What stands in the way

**Kept bytes.** Three replicas keep the log, so 7 KB with the notaries' 0.9 needs a log of 1.75 KB. These are its 2.68 KB in `small`, before the stub was packed:

| For one replica | Bytes |
|---|---|
| Stubs, of 144 on each of 4.5 hops, and now about 105 | 641 |
| Letters to connectors, and to the receiver | 421 and 334 |
| Slots' keys, and the digests of details | 285 |
| Trails, and the sender's note | about 340 |
| Verdicts: the payments' IDs, their trees, and seals | 301 |
| Receivers' records, and wallets' rows | 159 |
| Names, amounts, times, and keys that an entry has not yet had | about 200 |

The first two rows are there so that any hop can put back all the others, which is [promise 11](../docs/promises.md). Without a weaker promise, or evidence on two disks of three, we see no way below about 8.5 KB.
`regional` has small entries, so its replicas write as before, with zeros ahead of them until their files have their size. It wrote 26 KB a payment at 30 million, before that last change.
A payment's ID must stay in its verdict, since a reader needs its neighbours' to work out its path.

**CPU.** The profile is flat. Of 170 µs in leaders, the book takes 30, checking verdicts 24, sockets 18 and decoding 13. Of 107 in followers, the book takes 45 and the log's syncs 15. A smaller held escrow was not built.

## Tests that changed

`TestTheBytesOfABlock` takes version 3 for a later one. The tests of an entry's flat form moved with it, and also read commands out of turn. A stub's tests use the new calls, and its limit fell from 136 bytes to 95.
