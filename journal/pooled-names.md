# A bank's own core, behind pooled names

**The problem.** No bank will move its customers' balances into our ledger. It wants one pooled account there, with its own core as the book of record, and each customer debited or credited exactly once.

**The decision.** The ledger's book does the pooling, and nothing else knows of it. After `Pool{account, prefix}`, every name with that prefix draws on the one account's money, and keeps its own slots and history, as a bank's virtual accounts do.
The wallet's core gains one wait in each direction, the approval. All the rest is `wallet/bank`, outside the core.

| Where the pooling is | What must know of it | Statements and history | Built |
|---|---|---|---|
| In the wallets, as first planned: the pool is payer and payee, and a slot is named by customer and key | The signed listing, every other firm's route planning, slots, notes, letters, records, reinstating | The ledger lists them by pool, so a customer's needs a scan or a new index | No, only read through |
| **In the book** | Two look-ups, on a miss in the map of accounts | As for any account | Yes |

The price is that the ledger sees customers' account numbers, as it does today, and that a prefix is for good. Letting every unknown name fall into the pool was rejected:
a stranger could then have an escrow held for a connector's future name, and opening that account would split the held money from its balance.

## Choices in the contract

- **One ID for an order, and not for an attempt.** The ledger executes one attempt at most, so the reservation is of `max_cost` and lasts through them all. No attempt can then meet an earlier one's release. A customer needs the whole `max_cost`.
- **The ticket has the whole order.** Comparing it is how the core notices a reused key, and it is all that a later process needs to void the slot with the right note. So nothing is written before a reserve.
- **The sweep has no code in the core.** It repeats the order and withholds the approval. Letting it go ahead was the other choice, but a payment hours after a crash would surprise its sender.
  It waits for a second listing, so that a customer who repeats the order at once is still paid.
- **An order locks only on the answer `reserved`.** If the core says `committed`, the wallet voids, and the slot gives the true answer. After a restore that lost the payment for good, this refuses, where paying again would spend the pool with no debit.
- **Every movement of the pool is committed,** plain transfers and funding too, with or without a reserve. That is why one account of the core equals the pool, and why a commit cannot be refused.
- **U+0000 is replaced.** PostgreSQL refuses it in text, and commits are in order, so one stranger's memo would have stopped them all. This was seen on paper, and has a test.
- **A wallet with a pool and no `[bank]` exits.** Otherwise any such name could spend the pool. A row says so, and `abandon_rows` would lose that row.

## The fault test

`lab/banks` sends 300 orders a second within and between two banks, in both modes, with balances so low that one in eight is refused. For each bank it kills and pauses the wallet, the core and PostgreSQL, and then kills all three and deletes the wallet's folder.
Throughout, a tenth of the requests are lost, lose their answer, or come twice or late. Half of the customers never repeat an order.
Its first run had 14,498 orders, of which 12,153 were paid, and 820 mistreated requests. Each was posted exactly once, nobody was overdrawn, and both mirrors equalled their pools.

## Speed

`go test ./lab/banks -run none -bench . -benchtime 60000x`, in payments a second. On 32 cores the figures are the medians of three runs, with their ranges.

| | No core | The senders' core | Both cores |
|---|---|---|---|
| 4 cores of a busy machine, one run of 50,000, just before f37c3f43 | 4,777 | 3,225 | 2,366 |
| 32 cores, f37c3f43 | 8,637 (8,495 to 9,924) | 8,525 (7,685 to 9,316) | 8,294 (7,645 to 8,965) |
| 32 cores, 3ebcdd01 | 10,086 (10,012 to 10,425) | 9,852 (9,517 to 10,236) | 9,276 (8,755 to 10,165) |

The must was 2,000 and the aim 7,000. On 32 cores the limit is the network or the benchmark's one stream of events, and the core's own was not found. A run lasts seven seconds, so it says nothing of tables that have outgrown memory.

**A wrong guess.** Those runs counted one or two more paid than ordered. I took that for an event that came twice, and it remained after removing repeats.
It was the pool's funding, whose two events could come after the stream had opened. The benchmark now leaves those out, and compares its count with the core's postings.

## What is not done

- An invitation does not ask the core, so a payment to an unknown pooled name locks and is refunded. Name checks, and screening for accounts on the ledger, are not built.
- A payment that a restore loses for good stays posted in the core. The wallet reports how the mirror differs from the pool, but the payment is named only if its key is repeated.
- The simulator has no pools, and the fault test neither fails a ledger nor fails PostgreSQL over to a standby.
