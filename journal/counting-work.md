# Counting a payment's work in every node

**Problem.** Times on a shared machine drift by a fifth, which hides most gains. And one machine's CPU time does not predict a network of many: there a payment costs what its packets and wake-ups cost.
The counts that showed this came from a patch of thirteen commits, which took a lock for each event and had to be applied again for each trial.

**Decision.** Every node keeps the counts, always, in atomic counters, and gives them at `GET /counts`. The driver reads them twice, after the start and before the last order, and reports the difference for each payment paid.
The **score** is CPU time plus 0.2 ms a packet. That was fitted to runs on many machines, whose busy cores were about 20 plus the rate times the score: it gave 165 where 178 were measured.

These are the first figures, on a quiet machine of 32 cores. Each is the range over three new seeds, in audited runs that passed. *Before* is f2ee2c13, by turns. *After* is 180fe703, which also has [credits](credits.md) and this release's fixes of bugs.

| For a payment | `meridian`, 65 million an hour, 30 s | `universal`, 25 million, 15 s |
|---|---|---|
| CPU before, ms | 1.24, 1.29, 1.29 | 2.79, 2.85, 2.87 |
| CPU after, ms | 1.27, 1.29, 1.29 | 2.90, 2.96, 2.92 |
| p99 before, ms | 752, 541, 490 | 253, 233, 213 |
| p99 after, ms | 656, 540, 436 | 239, 235, 210 |
| Messages | 11.1 to 11.6 | 23.1 to 24.0 |
| Packets | 3.9 | 10.0 to 10.9 |
| Bytes sent | 20,200 to 20,600 | 17,600 to 17,800 |
| Wake-ups | 2.0 to 2.5 | 10.8 to 11.9 |
| Syncs | 0.27 to 0.35 | 1.8 to 2.0 |
| Signatures made; checked | 0.12 to 0.17; 1.5 to 1.8 | 1.9 to 2.1; 4.4 |
| Allocations | 422 to 437 | 621 to 643 |
| Score, ms | 2.03 to 2.07 | 4.86 to 5.06 |

So counting costs nothing that shows on `meridian`. `universal` takes 2 to 4% more CPU. That was not traced to one change, and connectors' keeping of each payout's signature is the likely cause.

## Options

| Option | Why not |
|---|---|
| Count only when a variable is set | A run on many machines would need a special start, and the counts would rot between trials. |
| Put them in `/metrics` | That takes a turn of the core, so the busiest node answers last. Messages by role and type would also be some hundred series a node. |
| Divide the whole run by all its payments, as the other costs are | The start has the dials and the cold heaps, and the end is idle. |
| Divide by the rate that was offered, as the trial did | In an overload that hides the cost of what is refused. |
| Wrap the file system to count syncs | The log takes a faster path only on the plain one. Syncs are counted at four places instead, which leave out a segment's files. |

## What is not counted

Raft's messages are one type, so heartbeats are not told from entries. HTTP's packets are left out. A node that restarts within the window is dropped, so a run with kills reads low.

## Party data

`bench --parties 1024` gives each order its own random text, so nothing can compress or share it. The history records orders without it, which keeps the driver cheap, and the audit requires every receipt to commit to some.
It does not check that the receiver's provider can read the same text. In one run of `corridor` at a million an hour, ledgers kept 20 KB a payment with it, half of that as evidence.

## The budgets

`lab/cost` had slack that no test could see: a notary's budget was 125 digests, and it used 12. A connector's was 92 allocations, and it used 46. All are now at today's use, and socket writes are counted too.
