# A notary works by the batch

**The problem.** Notaries took a quarter of all CPU, and kept 1.8 KB for a payment on `corridor`. A receiver signs a batch once, but each member then gave every answer its own Merkle path, saved row, line on a page and row in the index.
With one member dead, every other put each answer into the log, with its path. A byte in the log is copied, hashed or written many times on each member, so that was the dearest thing that a notary did.

**The decision.** A batch keeps one form of some 45 bytes an answer, on the disk, in the log and on pages. The log counts the votes that a carrier brings, so it holds each batch once, with a seal or without.

| `BenchmarkBatches`: µs of CPU a payment (and payments a second, if short of the load) | Before | One form | And carried votes |
|---|---|---|---|
| Four members, one wallet, 8,000 a second | 206 | 92 | 89 |
| The same, with one dead | 407 (6,200) | 157 | 114 |
| Four members, 40,000 a second | not run | 202 (15,400) | 93 (25,900) |
| The same, with one dead | not run | 82 (19,900) | 82 (28,800) |
| Seven members, 32 wallets, 8,000 a second | 905 (4,100) | 490 (6,800) | 390 (7,100) |
| The same, with one dead | 940 (3,900) | 458 (7,300) | 404 (6,900) |

These are single runs on four threads of a busy machine, and repeats differed by a quarter. All the members, wallets and ledgers share one process, so the last four rows are short of CPU.
The first column also lacks the cheaper encoder, links and timers that came at the same time. In `lab/cost`, allocations fell from 252 to 74, with the same overlap.

**At a low rate the gain is small,** since rounds and wake-ups cost more than payments. These are single runs of `corridor` at 7.2 million an hour, on the same four threads, with every role's changes.

| All four notaries | CPU a payment | Disk a payment; without logs | p50 |
|---|---|---|---|
| Before, when the network could not keep up | 375 µs | 5,465; 1,816 bytes | 685 ms |
| After | 299 µs | 799; 556 | 92 ms |
| After, with one dead for 9 s of 15 | 436 µs | 1,046; 548 | 136 ms |

## One form

Package `batch` has the receiver's key, its signature, and what differs in each payment's terms. It proves itself, since the IDs and the root follow from it, and it has the deadlines that closings will need.

- **Saving.** A round's observations are one row, which never changes. Whatever needs one observation's own row first unties it into the old rows: a restart, a correction, a winding up, or eight seconds without a verdict. So recovery has no new cases.
- **The index** has one row for each page in each 65 ms of deadlines, and the spans in use are in memory. A full span takes single rows, as format 3 did for all.
- **A page** whose verdicts all have fast seals is neither hashed into a tree nor endorsed until somebody asks.
- **Rounds** belong to the notary and not to each seat, so that its seats share a sync.

Fewer than a quarter of a batch's lines always go one by one, or a single line would buy the space and the hashing of 256.

## Carried votes

A vote says that its author stands by each line of a batch, which is all that its own entry would say. It names an epoch, and every new life begins one. So a vote of the present epoch is of its author's present life, and f+1 of them may decide as f+1 entries do.
A vote that misses its epoch is dropped, and the flush of the next epoch publishes its observations. Votes open no tally, so a carrier cannot fill another member's room.

`lab/models/fork.pml` has the rule, for a vote of yes. With four members and two blocks it holds with a lost disk (1,357,652 states) and with a liar (229,535), winding up included.
We expected it to fail if votes of an old epoch counted. At that bound it does not, so only the argument shows that the epoch matters. The deep searches were not run again.

The carrier costs one more message, and a lying one costs 300 ms. So members wait for it only above 1,000 answers a second, which `world` does not reach at its own rate.

## Options

| Option | Why not |
|---|---|
| One digest in the log for many batches | A member that replays the log, or has lost its disk, must then fetch the batches from somewhere else. That is a second way to catch up, to save 45 bytes. |
| IDs in the log, in place of terms | It saves a dozen bytes, and nothing would prove the deadlines or the receiver's key. |
| The whole seal beside each batch (30dd53dd) | With seven members and 32 wallets it is some 1.6 KB, and a batch of seven answers is 0.4. |
| Short fingerprints in the index | A wallet can find two payments with the same 8 bytes, and the second would never be decided. |
| Pages in `internal/segment` | Not built. A snapshot brings pages last first and mending replaces old ones, while a segment only appends. The store also orders pages with observations and blocks, which a second store would not. |
| All of a batch's payments in one allocation | One that stays undecided would keep the other 255. |

**Old data is read as it is.** A quorum has signed the old blocks, and their replay must give the old pages, so `tally/count_v3.go` still counts entries of version 1. A page with no batches has the digest that it always had.

## Limits

| | Was | Is |
|---|---|---|
| Answers a second from a wallet with credit | 10,000 | 160,000 |
| Voted payments with no verdict; open tallies for a member | 8,192; 24,576 | 32,768; 49,152 |
| Owed verdicts at which a notary says that it is behind | 4,096 | that, or 0.4 s of its rate |
| Batches a second that get votes | 200 | 200, and all full ones |

The second doubles the checkpoint that a faulty member can cause. A batch still has at most 256 answers, since that bounds the paths in receipts.

## What is left

- A payment is still a struct of some 400 bytes with pointers, in a Go map. Misses in that map are about a tenth of the profile, and the collector as much.
- With many wallets the cost is by the batch and by the wake-up: the receiver's signature, and each member's votes to every ledger and member.
- A member that is short of CPU for seconds lets its waits run out, and then publishes for itself, which adds to the load. An earlier build fell from 40,000 a second offered to 8,000 that way. Wallets holding back is still the only cure.
- A wallet may have 32,768 undecided payments, and one member's entries 2 MiB a second of the log.
- Closings can list a period's payments from the index, which is in order of deadline, and delete them as one range.

## How a block is counted

Members put signed **entries** into the log. Every member applies each block in the same way:

1. Skip an entry that its author did not sign, that is not of the author's present **life** (each start of a member begins one), or
   that names another **history**. A history is the digest of the whole log up to a height. Each entry names the one that
   its author had seen, which must be among the last 256. Until f+1 members have begun a life under this release, as a mark in the nonce shows, skip too any entry that the last release could not read.
2. Take the verdicts of each **carried** batch that has the receiver's signature, and f+1 members' votes of the present epoch. A member that has been counted the other way for a payment is not among them.
3. Take the observations in order. Skip one whose payment is decided or whose deadline is closed, whose receiver's signature is false, whose author
   has already been counted for that payment, or who would be the first and has opened 49,152 other **tallies**. A tally is the count so far for an undecided payment.
   Skip too those of an author beyond the most that an honest one has on their way: 2,304 in a committee of seven. A proposer may repeat
   old entries, so an author's newest have the first claim on that, and copies have none. The first side to reach f+1 is the
   verdict. An observation leaves out the committee's ID, so it cannot speak of another committee's payment.
   A member that shows a false signature has the signatures that it shows skipped for the next 1,024 blocks, and one
   that shows a false vote has the batches that it carries skipped for the rest of the block. No honest member does either.
4. File all those verdicts as the next **pages**, up to 1,024 on each.
5. If a member began a life or flushed in this block, file one more page, with no verdicts.
