# The sending wallet's path

**The problem.** On `corridor` the busiest wallet's deciding thread filled first. One type had the gate, the routes, the letters, the receipts and all the blame, and each payment carried the state of all of them.

**The decision.** A payment passes forward through small parts, and does only what it needs: `admission`, then `market` for its route, `send/letters`, `notes`, and last `receipt`.
It gets a pursuit, and meets `send/blame`, only if it is late or refused.

| For each payment in `lab/cost`, both wallets | At the start | Once [receiving](receiving.md) was rebuilt | Now |
|---|---|---|---|
| Allocations: atomic; universal | 453; 337 | 253; 200 | 139; 97 |
| Digests | 80; 35 | 70; 30 | 60; 20 |
| Bytes sent | 12,553; 2,268 | 12,553; 2,257 | 10,509; 1,366 |

The last column includes other changes of the same hour, such as the stub's move out of the letters. **The goal of 20 µs on the deciding thread is not met.**
On four shared cores, taking an order and following it took about 34 µs of that thread at 12 million an hour, against about 95 at 6 million before. The machine was busy, and the rates differ, so those are rough.
On 32 cores `corridor` passed one run of 9 s at 70 million an hour, where all wallets together took 94 µs a payment. The busiest sent 15,000 and received 5,000 a second, and spent 53% of its time on inputs: 27 µs a payment, without `Ready`.

## What each change gains

| Change | By itself |
|---|---|
| The core hands over a receipt's parts, and whoever needs the text writes it | It was 11 µs of the thread. A batch's answer needs none. |
| A note that we have just written is not read again | It was 10 µs. |
| A pseudonym is one AES block of the address's hash, under a key for each connector | They were 9 µs. |
| A note leaves out what its order implies, and has a nonce of 16 bytes | 150 bytes and the grant, which a ledger keeps once. It was 335 in all. |
| A stub has the note's encoding, and no commitment | 225 bytes for four hops, from about 300 |
| The last route to a destination bounds the next search | 27 to 13 µs, on 40 ledgers and 1,200 edges (`BenchmarkKeptRoutes`) |
| One record of an account at the gate, in place of five table entries; no closures for a batch's orders or a round's changes | Not measured alone |
| A wallet's listing no longer drops the graph; a stale timer wakes nobody | Not measured. They should matter on `meridian`. |
| A connector's room is reduced only by unasked payments that have yet to pass it, and not by all of the last second's | Not counted on `meridian`, which does not run on four cores. A burst is bounded as before. |
| An order whose proposal is under way gets no `Find` and no row | See [the collapse](collapse.md). |

## Choices

**A kept route is a bound, and not an answer.** Fees and rounding make the best route depend on the amount, and `max_cost` comes from a quote. A cache by ranges of amounts would sometimes be a unit dearer. A bound keeps one search, and that exact.

**The stub keeps the grant's signature,** which is 64 of its bytes. Without it a receipt does not verify after the receiver has changed its key (bug 1244).

**Notes of format 3 are converted when they are read.** A ledger does not know what a note means, so its migration cannot do that.

**There is no seal to check once.** The wallet believes its own ledger, which has checked it. Only the text of a committee is shared among receipts.

**Room for fees, party data, returns and a fixed amount to send** is the field `Extras`, which notes and stubs share. It takes one byte while it is empty, and this release calls a note that has any too new.

## Not done

- **A wallet still decides on one thread.** Letters are 10 of the 34 µs, and the route 8. `letters.Scribe` is the part to move: gather a round's attempts, and seal them side by side in `Ready`, with a scribe for each thread.
- `Sender` still has proposals, turns, keeping and recovery, in separate files of one package.
- A listing of a connector or a ledger still drops the whole graph, and the kept routes with it.
- Legs and invitations are as large as they were.

## Checks before money is locked

A connector reserves money for a proposal before any ledger has seen the sender's balance. Before it proposes, the wallet therefore reads the balance
if the sender's moving payments could take over an eighth of what the connector last said that it had free, if the connector has yet to say, or if one of its proposals
came to nothing in the last half minute.

Nothing is locked for a connector that has shown no life for 0.8 s, until it has answered a proposal. A payment that it has carried counts, and so does any message. One that is 20 ms or more away is sent echoes while universal payments use it, to spare them the round trip.
An atomic payment goes to such a distant connector unasked, unless it has left an echo unanswered, since the escrow can be withdrawn without it.
