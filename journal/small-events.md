# Small events: a stream names the escrows that its watcher has kept

**The problem.** `Changes` was 13.9 KB of a payment's 38 KB. Each hop was sent whole four times: to its payer and its payee, when it was prepared and when it settled. Each command also had a `Reply` of its own.

**The decision.** A watcher keeps each held escrow in a place that the ledger numbers, as HTTP/2 does with headers. A settlement names the place, and a payer's own escrow names its request.
The client restores whole escrows, so neither wallets nor connectors changed. [The protocol](../docs/protocol.md#talking-to-a-ledger) has the format, and `internal/abridge` both ends.

These are `lab/cost`'s counts for all ledgers, for one payment of four hops, with this change alone. They include Raft, and the audit's stream, which is still whole.

| | Atomic | Universal |
|---|---|---|
| Bytes sent, before | 39,531 | 28,490 |
| After | 33,431 | 24,927 |
| Messages, before | 9.4 | 10.9 |
| After | 4.6 | 2.9 |

In one profile of `corridor` at 14 million an hour, the streams were then 3% of the replicas' CPU, and restoring them 1% of the wallets'. There is no paired timing of this change alone.

## Choices

**The ledger chooses the places.** The first idea was a settlement by ID, with the client caching what it had seen. But anyone can park escrows, so the cache needs a bound, and then the ledger must know what it has dropped.
With numbered places the ledger simply sends a change whole when it has no place for it. It does so too for any escrow that a restore may replace. A ledger that lies about a place can only withhold a change, as it always could.

**Briefs are asked for.** The Python connector and the outside check still get whole escrows, which a stream that is catching up needs anyway.

**A request is marked `kept`,** since other code may use a link with tags of its own. If a repeat of a `Prepare` is refused and the first is then carried out, the client has forgotten the tag. It watches again from its cursor.

**Requests are not batched into one message.** A link's frame already carries a round's requests together, and a hundred test files speak `Request`. A request now costs one allocation and no closure, but still has a map entry.
The client's own work was about 2% of a wallet's CPU, so we stopped there.

**Paths are not shared.** A seal goes once in a message. To send each hash of the paths once would take 16 lookups a payment, to save about as much in copying. That is an estimate.

## Quiet news

Of a payment's four changes at a connector, only the incoming escrow has anything waiting for it. The others waited 25 ms for company. They now wait up to 200 ms, unless they have a refund or move over a 64th of the free money.

| `meridian` | Before | After |
|---|---|---|
| Nearly idle, on four cores: rounds for such news, for each hop (one run each, at 100,000 and 200,000 an hour) | 2.2 | 1.3 |
| 16 million an hour, on 32 cores: connectors' CPU a payment, in three runs by turns | 670–676 µs | 657–673 µs |
| There, all nodes | 5.07–5.19 ms | 5.13–5.22 ms |

We had guessed a tenth of the connectors' CPU under load. It is 2.5%, and nothing that shows in the total, since rounds are paced there anyway. It stays for the sake of low rates.

## What went wrong

- Wallets' records of incoming payments were first left out of every stream. The outside check failed `watch_complete`, rightly. Only a wallet that asks for briefs is now spared them.
- Two tests of gaps listen for an execution among a message's escrows, and went on passing when it had become a brief. The simulator now restores messages for its audit and its listeners.
- A wallet's window was 2 MB. Past its capacity on `corridor`, 7% of the leaders' CPU went on reading the backlog again from disk. The window is now 8 MB, and a short backlog keeps its executed escrows. The gain was not measured.

## Limits that a higher rate will meet

- A client has at most 4 MB of commands unanswered, which is some 2,500 `Prepare`s for each commit's time.
- A connector keeps 16,384 escrows for a ledger, and a wallet 65,536. Beyond that, settlements are whole again. Anyone can use those places up by parking dust.
- A brief's certificate counts in the window with its whole seal.
