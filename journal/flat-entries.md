# Flat entries: a replica's data path

**The problem.** Replicas took 40 to 50% of all CPU, and a payment wrote some 50 KB. Each follower decoded every command into new memory. Each verdict was logged with two whole Merkle paths and a signature,
and the leader hashed both paths to the root. Under strain a leader made one entry of 512 KB each 42 ms, whatever was waiting.

**The decision.** An entry has each key, signature and hash once, and followers apply from its bytes. A leader checks a round's verdicts together, gives turns only when an entry is full, and never delays a full one.
The log is written past the page cache, and a checkpoint waits while it would be wasteful. Held escrows stay decoded, but borrow their entry's bytes.

These are `lab/cost`'s counts for an atomic payment of four hops, over all twelve replicas. Each row compares one commit with its parent. Other work came between the rows.

| Change | Allocations | KB allocated | Digests | KB sent |
|---|---|---|---|---|
| Flat entries (0e958724) | 332 → 217 | 338 → 270 | 102 → 94 | 33.4 → 29.4 |
| Verdicts checked together; turns only when full (c93019eb) | 198 → 191 | 262 → 265 | 95 → 42 | the same |
| The log's writer (9374cc95) | the same | 265 → 225 | the same | the same |
| The index and the marks (f6bce1e8) | 181 → 185 | the same | the same | the same |
| Settling without allocating (8332f0b8) | 184 → 169 | 174 → 172 | the same | the same |

On four shared cores, the replicas of `corridor` took 0.99 ms a payment before all this, at 6 million an hour, and 0.39 ms after it, at 10 million.
Those are single runs, both past the cores' capacity, and the second also has the new codec, event loop, streams and segments. **The aim was a fifth, and this is two fifths.**
On 32 cores at 50 million an hour they took 0.81 ms on `universal`, which passed, and 0.97 ms on `meridian`, which did not.

## An entry

An entry has a table of 32-byte words, and commands name them by number. One rule thus removes every kind of repeat: a caller, a committee, a receiver's key, the signature that a batch shares,
a vote that is in several seals of a round, and the upper nodes of neighbouring paths. A verdict in a batch of 45 takes 114 bytes with its part of the seal. The table is found by a word's first 12 bits, with no chaining, since a collision only costs 32 bytes.

| Option | Why not |
|---|---|
| Log each escrow's ID and payment's ID, so that followers hash nothing | By sums, 64 more bytes cost as much to encrypt, send and sync as the two digests. Not built. |
| Compress the entry | It finds the same repeats, but each follower then needs a second copy. Most of what is left is sealed. Not built. |
| Log a `Prepare` as it arrived | That is protobuf, in a spelling that its sender chose. Encoding it again is 1% of a leader's time. |

## Held escrows

The plan was tables without pointers, which keep a `Prepare`'s bytes. We did not build that. The collector was 2 to 4% of a replica, and the store and the streams both want fields, so each settlement would have decoded its escrow again.
An escrow's note and letters are its entry's own bytes. One that outlasts a whole checkpoint is copied, or one parked escrow in each entry would keep the whole log in memory.

What costs is a cache miss. Lookups in maps with 32-byte keys were an eighth of a leader's thread. A leader's four tables became marks on the escrow, and the book's two became an index of hashes that shrinks after a surge.
**We could not show that the index gains time:** it is still 3 to 4% of a replica, at about one miss a search. Escrows are now sorted by deadline only when the soonest may be due, so a follower sorts none.

## Limits that were met

- **The pace of entries bounded the rate.** At 42 ms a strained leader could log 12 MB a second, which is some 4,000 hops. Strain thus cut capacity, which may be one cause of the collapse. A full entry now goes at once.
- **A checkpoint each 4 MB** would come several times in a payment's life at the rates that we want. Every escrow would be saved as held, and the log that came meanwhile written again.
  It now waits for eight times that waste, up to 64 MB, if the disk has space. That costs memory. With sixteen times and the earlier store, the nine replicas of `corridor` took 1.2 GB at 8 million an hour, against 0.5 GB before at 6 million.
  To begin the other log file when a checkpoint starts would end the rewriting, but needs a third file for a start.
- **`MaxDue` is no limit yet.** The busiest ledger has a hop of 42% of the payments, but a place is free once its escrow settles. By sums it binds at 100 million an hour when hops are held for about 0.7 s, so it will refuse under overload.
- **Rows** are read from Pebble when they are written, to count their size. On an overloaded `corridor`, whose wallets save waiting orders, that was 5% of a leader.

## The log

A thousand records of 1,536 bytes were each written and synced, on ext4 in a virtual machine:

| | CPU, µs | Bytes that the kernel charges for each |
|---|---|---|
| `pwrite` and `fdatasync` | 106 to 166 | 263,000 |
| The same with `O_DIRECT` (**kept**) | 146 | 1,536 |
| `O_DIRECT` and `RWF_DSYNC` | 144 | 1,536 |

The kernel charges for the whole folio that a write touches. We did not measure what reached the device, which is at least a page. **We expected direct writes to save CPU, and they save none,** here or on `corridor`.
A sync costs the same up to 100 KB, so only fewer entries make it cheaper. Leaving out the witness saved 4% of a replica at 400,000 an hour. It stays, since it is what tells damage from a torn write.

## What is left

- **18 KB written is not met.** Before stubs and notes were made smaller, four hops logged 4.1 KB of `Prepare`s on each of three replicas, and four fifths of that was letters, stubs and notes. The history keeps most of it again.
  On `meridian` nearly every batch has one payment, so each verdict brings a path for each vote, and the table of words saves only the signatures.
- **A leader's thread** took 47 µs a payment on `corridor` on shared cores, apart from the store and before the index. Links were 20 of those, applying 6, streams 6, votes 5 and proposing 3.
  Of this path only the log's encoding moved beside it. Signatures were already spread over spare threads.
- **At a low rate an entry costs about 1 ms** over its three replicas, and a third of that is system calls. A small round is not nearly free. Appends to the spare follower could wait longer than 25 ms, for perhaps 6%.
- Each seal is a command of its own, with its own roll of who voted.

## Tests that were changed

`TestALeaderAccusesNoNotaryUnderLoad` moved with the listing. `TestNewLinksGainNoLoadAfterAPause` reads the lane's room in place of a private list, with the same bound.
`TestAFloodIsRefusedAndClaimsGoFirst` failed once small entries took no turns: it had passed because an earlier command left its lane in debt. Claims now come first in every entry, and the test is unchanged.
