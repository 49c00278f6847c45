# An order is saved when it is answered

**Problem.** `POST /v1/batch` was answered as soon as its orders were in the wallet's memory. After a batch of 1,000 got 200 and the wallet was killed, 968 were unknown.
For the same reason it could not know that a key had been used: a corrected row got the `paid` event of the old amount. And an order that met a passing obstacle was refused after 5 s, with the words "try again shortly", under a key that would now be refused for good.

**Decision.** Orders go ahead at once, and only the answer waits. It waits for each order's slot, which costs nothing more. An order that has no command on its way after 50 ms is checked against its slot and kept in a row.
An order that has been taken then waits out any passing obstacle until about 2 s before its deadline. When too many wait, new ones are turned back, with their keys free.

| Answer a batch when | Survives a crash | Finds a used key | Extra cost of a prompt order | The answer waits for |
|---|---|---|---|---|
| it is in memory (as it was) | no | no | none | a round |
| every slot is filled | yes | yes | none | the slowest order, up to its deadline |
| one row has the whole batch | yes | only with a read each | a write, a read and a deletion | two round trips |
| **its slots are filled, or rows have the rest** | **yes** | **yes** | **none** | **a commit; or 50 ms and two round trips** |

The table is reasoned. Only the first and last rows were built.

## Measured

**Crashes.** On real processes, two callers sent batches of 1 to 400 orders while the wallet was killed ten times, five of them with its disk deleted. All 16,506 orders of answered batches were paid, and each had its webhook.
Just after a start, a payroll of 2,000 to payees that their wallet had to look up was answered in 0.3 s, and all of it was paid in 8.4 s. These are single runs.

**The answer's wait costs a caller that has few calls open.** The payments themselves do not wait, but the caller's next orders and acceptances do. The bench's driver has two batches in flight.
These are single runs on four cores of a busy machine, of 92341b9d before and 892030f8 after. Each figure is the median of a payment's time, in ms.

| | `corridor` at 1.8M/h, twice | `sites` on `corridor` at 0.72M/h |
|---|---|---|
| Before, 2 in flight | 101, 103 | 682 |
| After, 2 in flight | 126, 143 | 745 |
| After, 8 in flight | 81, 116 | 676 |

At 7.2M/h, which those cores could not carry, both paid 81% in one pair of runs and 89% in the other. The median went from some 770 ms to 980, with two in flight. The old code was not run with eight.

## Choices within that

**A row for each order, and not one for the batch.** The design said one row. But that row would stay until its slowest order had a slot. A customer could pad each batch with one order that waits an hour, and fill the quota that grants and bills share.
With a row each, rows are bounded by the 8,192 orders that may lack a slot. They still go in one commit, and their deletions ride with whatever is written next.

**Read first, then write.** The read of the slot and the write of the row could go together, and save a round trip. But then a row would exist for an order that its caller is told was refused, and "an error changed nothing" would need a second argument.

**A single order is kept too, after 2 s.** Once orders could wait for an hour, `POST /v1/payments` could have hung for an hour. It now answers `pending`, with no ID and no hops.
That is said from memory only while no command is on its way, so it cannot follow a `paid` that some other call has given.

**A starting wallet takes the order before it reads its slot.** In the other order, a read in between would say `not_found` of an answered order, and a different order could take its key.

**The old outcome is not announced to a different order.** The event was true, since it showed the order that the key was used for. But a payroll program matches by key.

## Passing conditions

Three places gave up early: the pause for a party that is away (5 s), the queue for the admission window (5 s, or half the time), and a receiver's `busy`, which was not counted as passing at all. That last was the payroll to new payees: a receiver looks up 128 accounts at once for one sender.
A fourth was hidden. A ledger that was silent for a while put the connector before it on the payment's list of refusers. With one route, the payment then paused until it gave up, though the ledger was back. The connector is now only avoided while there is another.

The first plan was to give an error, and forget the order, whenever a room was full. That fails for an order whose batch has been answered, and is unsafe after a refused `Prepare`, of which a copy may still fill the slot.
So there is one rule, at the edge: once 2,048 orders pause beyond their senders' shares, those senders' new orders to the same ledgers are not taken. Otherwise one dead ledger could hold all 8,192 places for half a minute.

On real processes, with a line of three ledgers, 400 orders in both modes were sent across a ledger that was stopped by `SIGSTOP`. That was the middle one and the last, for 3 s and for 9 s. All 1,600 were paid, 44 of them at a second attempt. There is no such run of the old code.

**What it costs.** A sender hears of a lasting outage after 28 s, and not 5. In a lasting overload the wallet holds more orders, and each costs a read and a row. Neither was measured at the scale of `meridian`.

**What is left.** A siege's oldest order is still refused early, as `busy`, when 2,048 wait behind it. So is one that finds a connector's queue full. Their words now say that they are final.

## True reasons

| Case | It said | It says |
|---|---|---|
| The receiver's wallet does not watch the account | no such account | `not_authorized`: the account exists |
| The cost would pass 2^53 | no chain of connectors | `bad_amount` |
| The receiver's wallet answers that it is behind | cannot be reached | `busy`, or the notaries if they are silent |
| Two notaries are down | a party cannot be reached | both names |
| A mistyped receiver | the other wallet was logged and avoided | nobody is blamed, unless that wallet had said yes |

**A mistake.** Open Payments finds what a budget buys by halving, and counted on `no_route` for amounts that are too large. The change to `bad_amount` broke quotes by `debitAmount` for ten minutes. The test of upgrades caught it.

**A wrong guess.** Quoting a memo looked like enough to keep `x;=1+1;` from a spreadsheet. A reader that splits at semicolons takes no notice of a quotation mark in the middle of its cell, so the formula is still there. An apostrophe now follows any separator that a formula would.

**Numbers.** Amounts and cursors were below 2^53 already, and a balance need not be. To make it a string would break every client, and to cap a ledger's money would refuse stored data. So it has a twin in digits.
