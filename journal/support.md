# Finding a payment

A customer calls with an ID from a statement, or with a date and an amount. The aim was a search in under 100 ms on an account with a million payments, with no work added to any payment, and no memory that grows with finished ones.

**The ledger sifts by marks, and the wallet keeps nothing.** A `History` may have a `Sieve`. Each block of the history begins with a *mark* for each record: its amount, two bytes of its ID, and up to three of its other party. A search reads those alone, under their own checksum, and decodes only what they let through. The wallet checks what is left.

**Within the horizon the median search meets the aim, but for [two filters](#what-the-ledger-cannot-see),** and the slowest took 125 ms on a busy machine. In the archive the medians miss it by up to six times. A payment also pays a little for it: about 100 ns and 3 to 9 bytes for each hop, on each replica.

| With a million payments | An index in the wallet: first deep search, then later ones | A sieve that decodes each record | A sieve on marks (today) |
|---|---|---|---|
| The oldest received payment, by ID | 1 ms | 2 ms | 1 ms |
| The latest sent payment, by ID | 1 ms, once it is built | 7 ms | 7 ms |
| The oldest sent payment, by ID and date | It took no date. | 4 ms | 7 ms |
| The first page of the oldest day | 51 s, then 4 ms | 6 ms | 8 ms |
| The first page of a common amount and ledger | 6 ms, once it is built | 17 ms | 9 ms |
| The oldest sent payment, by ID alone | 3 ms, once it is built | 6 to 8.5 s (3.7 s of CPU) | 72 ms (48) |
| One old amount | 4 ms, once it is built | 4.5 to 6 s (3.4 s) | 53 ms (47) |
| One old counterparty on the same ledger | 4 ms, once it is built | 1.3 to 1.5 s (1.2 s) | 83 and 113 ms (56) |
| One old counterparty on another | 4 ms, once it is built | 9 to 11 s (4.0 s) | 65 ms (55) |
| A trial balance from before them all | 13 s (17 s) | 7.9 s (8.6 s) | 8.2 s (2.8 s) |
| The operator's statement of the account | 24 s (30 s) | 27 s (20 s) | 16 s (12 s) |

`go test ./lab/interfaces -bench Firms -timeout 0 -args -payments 1000000` has one account send half of the payments and receive the rest, on real processes. These are single calls on two or three cores that other work shared, so trust the times of CPU in brackets more. The first figure that we had for the index, 227 s, was mostly such other work.

That history has one amount and no failure. `-bench Searches` draws a new, uneven one at each run, searches for 20 random payments of each kind through HTTP, and checks each answer.

| Median and worst of 20, ms | Within the horizon | In the archive, with `-horizon 60s` |
|---|---|---|
| A sent payment, by ID | 43; 81 | 263; 790 |
| A received one | 1.4; 2.3 | 179; 443 |
| An ID that no payment has | 75; 85 | 141; 173 |
| An exact amount | 70; **125** | 598; 1,064 |
| A narrow range of large amounts | 52; 66 | 104; 154 |
| A date | 19; 41 | 73; 1,807 |
| The counterparty of a random payment | 10; 73 | 13; 39 |
| A rare counterparty on the same ledger | 91; **120** | 296; 359 |
| A rare one on another, from which 100,000 came | **9,400; 33,000** | not run |

The machine's load average was about 80 for the first column, but 600 for its last row, and 50 to 180 for the second. An earlier run at about 600 had medians up to 138 ms and a worst of 233, for about the same CPU. An earlier one in the archive took half the CPU, or less. So short a horizon makes many small volumes, and a search opens and checks each.

## The options

| Option | A payment pays | A search with only an old ID |
|---|---|---|
| Keys for its ID, amount and counterparty in the ledger's index | 17 to 29 bytes a key on each replica, and room in the filters that every `Prepare` asks. We put that at 3 to 4% of all that is kept. | Quick however the history is spread. It was not built, and serves no range of amounts. |
| An index on the wallet's disk, fed by its stream | A write, and a rebuild after each takeover or restore | Quick |
| An index in memory, made on demand | Nothing, but the wallet grew by up to 120 MB | A minute after each start, then quick. At the ledger it would miss the archive, which has all but a day. |
| A sieve that decodes | Nothing | Seconds, each time |
| A least and a most amount for each block | Almost nothing | No help: nearly every block spans a usual amount. |
| **Marks in each block** | 6.1 bytes of 510 for a payment of one hop | 50 ms a million, the first time too |

An ID says nothing of where its payment is, since it is a digest of the terms, and a sender's slot comes from the order's key. So either something is written for each payment, or the search reads them all. Marks are in the block's own data, so copies, backups and volumes carry them with no more code. For a block of an earlier release, the same function makes each mark from the decoded record.

**A mark that is wrong cannot say "absent".** One that fails its checksum sends the search to the whole block, whose damage is then reported. A record of an unforeseen shape has a mark that every search matches. The marks are at the front, because a stranger chooses the last bytes of an old block, and could have forged some there.

**What is left** of 45 ms is 15 for 7,400 reads of the system's cache, and 22 for going through 1.9 million marks. The time follows the blocks that have the account, so a million payments that are spread thinly over a busy ledger, or over years of a quiet one, take longer. We have not measured that.

## What failed, and wrong guesses

- **An order that failed always got through,** since its slot has no amount or terms. One failure in fifty would have sent the wallet 20,000 records for each search. The ledger now reads the receiver, the amount and the last ID from the note.
- **A failed order with two amounts was first marked as matching everything.** At 3 records in 1,000, that had the search read 4 blocks in 10, and take 124 ms. With both amounts in the mark it took 39.
- **Reading marks without branches** took them from 26 ms to 23, since each one's place waits for the last one's length. We kept the plain code. Columns of a fixed width might save 15.
- **A date was skipped to only in the store.** In the archive the wallet was sent every later record, and twenty such searches had not ended after six minutes. Only a run with a short horizon showed it.

## What the ledger cannot see

**Only its letter names the sender of a payment from another ledger,** and the ledger must not read that. A mark has the ledger that it came from, so a filter by such an address reads all that came from there: 6 s of CPU for 100,000. A keyed fingerprint in the receiver's record would not do, since a payment may lack its record, and the ledger would have to look for it at each settlement.

A filter for anybody on the account's own ledger has no sieve. Any record whose letter turns out to be junk is shown as a transfer from its payer, who is there.

## Reports

`Brief` asks only for what moved money, without proofs, letters or notes. By itself it cut a trial balance's CPU from 17 s to 4.8 s, and the operator's statement's from 30 s to 12 s. `Bare` asks only for what a mark and an entry have, which took them from 8.6 s to 2.8 and from 20 to 12, on records that point into the log.
Both still work back from the present, one page at a time, so on a busy machine the trial balance took no less time. Sums made at the ledger would bring it near the time of a search, and a balance saved at each day's end would bring it near nothing.

**A statement's balances are asked for.** The ledger keeps no old balances, and only a letter says that a payment is a return. So a statement of an old month has the wallet read every payment since, each time. The API's default reads only its period. The command and the console ask for the balances.

## What misled a first reader

Somebody who had built none of it typed the commands of the five guides on real processes, before reading the code.

| What happened | The mend |
|---|---|
| Four commands with `--until` at the end of this day or month were refused, since that had not passed. | The guides say to leave it out. |
| `relay desk feed` was refused. The treasury guide did not say that the pair needs `fed = true`. | It does. |
| `relay book serve` refused "a secret" as too short, and its file as readable. | The guide has the command that makes one. |
| A payment to the connector's own address was told of a treasury account, but not of its address. | The refusal says to add `-treasury`. |
| `relay desk pay --dry-run` showed the ledger as the payer. | It shows the treasury account. |
| A newcomer that was not listed was told to add itself. | It is told to ask the keeper. |
