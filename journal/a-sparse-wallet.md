# Why a sparse network's wallets are dear

**The problem.** A wallet takes 150 µs a payment in a dense network, and 660 to 880 in `national`. We did not know how much of that grows with the network. Two other marks were also missed: `corridor` on two cores, and `universal`.

**What we found.** About 3% of a wallet's cost in `national` grew with the network, and that work is now removed or cut. The rest is the same work as in a dense network, done with cold caches, and we found no way to halve it.
On `small`, wallets now take about 2% less and connectors about 1% less. **That brings neither of the other marks within reach.** Neither was run again on a quiet machine.

| A wallet's µs a payment, from sampling profiles before these changes | `corridor`, 18 million | `meridian`, 3 million | `national`, 100 million |
|---|---|---|---|
| Payments a second for each wallet | 1,700 | 21 | 70 |
| Its wake-ups a payment | 0.04 | 2.9 | 1.5 |
| **All** | **72** | **850** | **660** |
| The API's connections | 14 | 158 | 119 |
| Go's scheduler and its poll | Under 1 | 74 | 48 |
| Taking an order, with its route and its letters | 18 | 116 | 125 |
| Of that, choosing the route | 3.4 | 37 | 64 |
| Following its ledger | 16 | 64 | 39 |
| Ending rounds | 7 | 108 | 95 |

A Meridian with a tenth of `national`'s firms costs more, because its wallets are quieter. Each large part takes four to fifteen times its dense cost, and the scheduler far more.
The first two columns are from four shared cores, and the third from four of 36 machines.

## What grew with the network

| In `national`'s profile | µs | The change |
|---|---|---|
| One ledger's new delays had every edge read and timed again. | 9.1 | Only the edges of the ledgers that have listed are. |
| Gossip walked all 3,800 topics for each reader. | 6.9 | Topics are kept in order of their serials. |
| Neighbouring networks trust other notaries, so every payment searched again for a cheaper route under some other committee. | 4.6 | A plan knows if it is the cheapest of all. In `BenchmarkAColdMarket` that step went from 5.2–6.2 µs to 0.8–1.1. |
| Judging a party read the routes of the last 64 payments, which is dear in any sparse network. | 3.4 | Their parties lie in one array. |
| While a notary lagged, each payment read all 400 ledgers' listings. While a committee was being founded, each read all 3,400 peers. | Not in a calm run | The first is kept until a listing changes, and the second reads only wallets. |
| A connector searched the directory's table for each customer that it paid. | 4.9 | A sieve says at once that the name is no firm's. |
| A connector worked out a line for each watcher, and searched them by name for each payment. | 7.5 | Those that hold nothing share one line. |

Those are the costs before the changes. We have no profile of `national` after them.

**Hearsay** had been 0.33 packets a payment, and is 0.05 in this run. By our reading, the earlier figure came from each wallet passing its own ledger's listing straight to every wallet that watches it, while load kept changing those listings. [The start](the-start.md) had already ended most of those changes.

## What each change gains

Each run had both programs, and a node chose one by a hash of its name, as in [the last tenth](last-tenth.md). The figures are shares of the old cost, for two such pairs of `small` at 3 million an hour.

| | Seed 801 | Seed 802 |
|---|---|---|
| **Wallets; connectors; notaries; ledgers** | **0.99; 0.99; 0.98; 1.00** | **0.97; 0.99; 1.04; 0.99** |
| The search for a route, which fetches its edges together and tests trust before it reads one | 0.93 | 0.85 |
| The API's connections, which read only what has changed in a head | 0.97 | 0.95 |
| Counting messages, without a `sync.Map`, at wallets | 0.26 | 0.27 |
| A connector's description of a request, with the sieve | 0.79 | 0.76 |
| A connector's review of its 13 watchers. With 40 it went from 9.8 µs to 7.1, on a machine that had become a tenth quicker. | 1.01 | 1.05 |
| A notary's taking of answers, which fetches their places first | 0.75 | 0.66 |
| A notary's counting of a block, with one buffer for long digests | 0.89 | 0.91 |
| Writing events. With warm caches a time went from about 100 ns to 41, and an ID from 49 to between 17 and 33. | 1.20 | 0.95 |

Two earlier pairs gave wallets 0.97 and 0.98, and connectors 0.98 and 1.01. The notaries are too few for their total to mean much. A wallet of `meridian` makes 155 allocations a payment, where it made 176.

## Tried, and not kept

| Trial | Wallets | Connectors | Ledgers |
|---|---|---|---|
| On waking, prefetch the core's own structures, found by reflection: 160 lines of memory | 1.01 | 0.99 | 1.00 |
| … 400 lines | 1.02 | 0.97 | 1.02 |
| … up to 1,000 | 1.00 | 0.99 | 1.00 |
| Huge pages from the start for quiet nodes, with Go's own pacing of the collector | 1.01 | 1.37 | 1.01 |

We had guessed that a round's fixed cost is a chain of misses on a few structures. It seems to lie in maps, in the allocator and in the kernel, which such a walk does not reach.
Sockets that do not tell Go's scheduler of their calls left the driver's monitor thread at 2.3 µs, against 2.5, probably because the writes of its history still wake that.

## Universal mode, against what it needs

This is `small-universal` at 8 million an hour, with 4.4 hops a payment. It took 1.32 ms, of which ledgers had 0.64, wallets 0.34 and connectors 0.33.

| A payment | It has | It needs |
|---|---|---|
| Signatures checked, all by ledgers' leaders, in 65 µs | 4.38 | One for each hop. Followers and connectors check none. |
| Signatures made | 1.36 | The acceptance. The rest are ledgers' heads. |
| `Prepare`s; `Claim`s | 4.4; 4.4 | The same |
| Entries; wake-ups | 0.28; 4.1 | These go by the beat. |
| Packets | 4.0 | Spare signatures are 0.38, windows 0.17, and pings and echoes 0.19. |

So it repeats nothing large. Checking claims is about a sixth of a leader's thread, and a hub's leader is the likeliest limit of the rate. To check them beside that thread is the next thing to try. That is reasoned, and needs a whole machine to measure.

## What is left

- **`Room` is 0.33 packets a payment in `national`,** and perhaps a fifth of a wallet's wake-ups. In a trace of `meridian`, 47% went to wallets that had never paid through that account, and most of those said that its free money had halved.
  To tell those later, or less exactly, could have them quote or lock for a connector that has run dry, so we left it.
- **The rows that save answers** cost `national`'s ledgers 31 µs a payment, mostly to look each row up in the store.
- **A wallet's links to notaries are silent by design,** so their host names are looked up again after each batch. That is 3.8 µs, and more with a real name server.
- **On two cores** no function of wallets, connectors or notaries has more than 3 of the 335 µs, but for the kernel's sending. The driver's largest cost is the kernel's, in writing its history.
