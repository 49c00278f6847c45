# Cheaper wallets

**The problem.** The two wallets took 250 µs of a payment's 1,165, and twice the payments from each core needs them at about half of that. With plain requests they took 550 µs.
With 1 KB of party data, `corridor` paid 29% of 40 million an hour. At the national size a wallet took 1.75 ms a payment. Under overload it sent two `Invite`s for each payment that was paid.

**The decision.** Do each piece of work once, and reach what a payment needs by pointer and not by name. Serve usual requests without `net/http`, and ask a late network no more than a prompt one.
We did not pool payments or rewrite the data path, since the profile left little for either to gain.

The table has a wallet's µs for each payment on `small`, from `perf` on ten cores. The runs are single, the machine was shared, and `perf` itself adds about 15%.
The later runs also have the beat and lines of credit, and a higher rate, so **only the rows' own functions show what these changes gain.**

| | At first, 20 million | After routes and HTTP, 22 million | After edges' memos, 32 million |
|---|---|---|---|
| **All** | **289** | **175** | **154** (120 and 134 without `perf`) |
| Choosing a route, and the search for a surer one | 21.6 + 2.0 | 15.5 + 6.3 | 8.8 + 5.2 |
| Timing parties and answers | 5.4 | 1.4 | 1.3 |
| Letters and the stub | 20.5 | 14.3 | 13.3 |
| Reading requests' bodies | 7.1 | 2.1 | 2.0 |
| Writing events | 9.6 | 7.1 | 8.8 |
| Sending the stream | 9.7 | 5.5 | 7.3 |
| The rest of HTTP | 26 | 12 | 11 |
| Links (the beat, and no proposals) | 69 | 25 | 22 |

## What the cost is

A wallet shares its core with a dozen processes, so each round begins with cold caches. The same search took 3.9 µs on `corridor`, where one wallet has all the orders, 14.6 on `small`, and 35.7 when each order came alone.
So the cost goes by the lines of memory that are touched, and by how many of those loads depend on each other. Maps keyed by name took 27 µs, though no caller had 2.

## What each change gains

| Change | By itself |
|---|---|
| **The keys that open an order's private part are derived once,** and an order keeps that part in the clear. Each attempt had opened it four times, with an X25519 each time. | With party data, opening took about 300 µs of a wallet's 572 for each paid payment, and now takes none. |
| Party data is tidied once, in the API, and the receiver only checks it. Options are a string, and not a `unique.Handle`. | Parsing went from 29 µs to 7 and left the deciding thread. The receiver's check went from 7.5 to 3.6. |
| Long texts use the vector ChaCha20 inside the AEAD. The bytes are the same. | Sealing 1.1 KB takes 2.1 µs in a benchmark, and took 4.5 in a profile. It is done three times. |
| **A ledger's edges are in order of the least that a route through them could cost,** so a search stops after the first few. If its kept route no longer serves, it guesses a bound and widens that. An order is searched for once, among the connectors that have room. | With the next row, the first two rows of the table above. The answers are as exact as before, by the tests against brute force. |
| An edge remembers its accounts, limit, delay, charges and timings. | `choose` went from 15.5 to 8.8 µs, some of it by the higher rate. |
| **One graph,** with charges added during the search. Each destination with a charge of its own had had a graph. | At the national size a wallet had made one for every hundred payments. In the next run there, it made one for every five hundred. |
| **A woken connector's limits can wait to be saved.** Each had made the wallet encode and sync all 3,000 listings, about once a second. | Found by arithmetic from the national counts: 235 KB allocated a payment, and 0.015 syncs. The next run there had 35 KB and 0.003, and a wallet took 0.88 ms with everybody's changes. |
| **`api/http1`** serves a request that can be read in only one way, and gives any other to `net/http`. | For two plain requests, the server's own code went from about 60 µs to 28. The kernel's 43 stay. A part of a stream is one write, and was three. |
| Its sockets do not tell the scheduler of their calls. | At 55 payments a second for each wallet, Go's monitor thread went from 19 µs a payment to 9. |
| `api/usual.go` reads orders that have only the usual fields. | 7.1 to 2.1 µs in batches, and 11.0 to 4.0 alone. |
| A row is looked for only if some key begins like it. | 1 µs a round, and about as much for each offer. |
| There is no second search for a quicker route if the cheapest is also the quickest. | Not timed. |
| A beat's answers go in one row, and a waiting call is looked at only if it may have something to keep. | The second took rounds from 1.50 a payment to 1.41, at 55 payments a second. The first was not timed alone. |

Fuzz tests hold both quick readers to the libraries' own readings. An independent trial with 221 raw requests found one difference, an empty line after a body, which is mended.

## Lateness made questions

We gave `small` 12 million an hour on three cores, and logged the reason for each question. It paid 14,800.

| Questions | Count | Cause | Now |
|---|---|---|---|
| Does this refused order's receiver accept automatically? | 12,783 | Each wallet had 1,024 of these to spend, and 16 more a second. Each could wake a link. | A wallet says once that none of its accounts does. A sleeping one is not asked. |
| `Propose`, with nothing against the connector | 10,838 | A pause for a slow ledger put the *sender* in doubt for half a minute, and busy senders have most payments. | Such a sender must still show its money, but need not ask everybody. |
| `Invite` to a wallet in doubt | about 5,700 | One late answer cost up to ninety invitations. | One yes ends a doubt that was only about lateness. |

Given 16 million on the same cores afterwards, it paid 27,600, with no question of the first kind, 760 of the second and 500 of the third. That run also had others' changes to the door and to connectors.

The first gain is lost at a wallet that has even one account which accepts automatically. We thought of not asking while most lanes refuse orders, but a griefer could then besiege many lanes to that end.

## What was not done, and why

- **Pooling.** Allocating the sender's record of 2.2 KB and the receiver's of 1.4 KB takes 1.5 µs, and their share of the collector about as much. That bounds the gain at 0.4% of a payment. Replies, timers and the gate all keep pointers to a payment that has ended, so each would need a check.
- **Keeping a route for a while.** It would save most of the 14 µs that are left, but a smaller payment could then miss a cheaper connector.
- **Signing universal acceptances in batches.** Signing is 15 µs, and each hop checks it. [A model](protocol-2.md) has shown that one payment's path would reveal its neighbour's, and what is signed may not change.
- **Holding spare signatures for the beat.** They are 0.35 packets of a universal payment, but to hold them would widen the time in which one can be lost.
- **Taking the restore out of `Sender`.** Orders, quotes and inquiries are now packages of their own. Its part in a restore is not, since that was being mended at the same time.

## Tried, and not kept: a beat's orders together

An order's escrow leaves on the ledger's beat however soon it is made. So we had the API hold up to 48 orders until a tenth of a beat before that, for the core to take in one round. An order within 3 s of its deadline did not wait.

| `small`, on ten shared cores | Wallets' µs, and their share of all | Their rounds a payment | p99, ms |
|---|---|---|---|
| `--plain` at 24 million, as it is | 295, 33%; 293, 32% | 1.36; 0.90 | 1,157; 1,030 |
| The same, with orders held | 266, 27%; 288, 31% (with `perf`) | 0.17; 0.51 | **2,863, and 7% refused;** 1,194 |
| Batches at 32 million, as it is | 134, 20% | 0.24 | 739 |
| The same, with orders held | 120, 19% | 0.23 | 725 |

It saves up to a tenth of a wallet, or 3% of a plain payment. But one run failed in its first seconds, and we could not tell whether the machine or the bursts at the door were the cause. An order that needs a proposal would also miss a beat more often.
It is some thirty lines, and is worth another trial on a quiet machine.

## Wrong guesses

- That allocations were the cost. All of `mallocgc` was 25 µs of 289, and no caller had 2.
- That the program's code lacked huge pages. [It had been tried,](cost-of-protocol-2.md) and the kernel gives them unasked.
- That holding commands for the beat bounded a busy wallet to one window for each beat. We made an exception for a full window, and took it out again: a link already sends a full batch, and the simulator's counts were the same either way.
- That the simulator's profile would do. It writes each receipt on the core's thread, has no links, and put routing at half of its real share.

## What stands in the way

The wallet has more lines than before, and not fewer: the two quick readers stand beside the libraries that they fall back on.

Of the 154 µs, the API has 29, and a third of that is the kernel's. Links have 22, the scheduler 11 and the collector 7. The core has 80: letters 13, routes 14, following an escrow 8, the receiver 15, and the rest in pieces of under 4.
A receipt is most of the stream's bytes, and its form is fixed. Letters are three to six digests and a cipher for each hop, in a stored format.

A quiet wallet is dearer. At 55 payments a second, which is its share at the national size, it took 420 µs a payment and 78 rounds a second. Nearly every order and answer then wakes the process alone, and each batch of answers is a packet to every notary.

With party data, the next limit seems to be the 4 MB of commands that a client may have unanswered, since the data is in both the note and the last letter. `corridor` passed 50 million with 1 KB on 32 quiet cores. On ten shared ones, with slower commits,
it stopped at about 9,000 a second with 29% of the machine idle, and the wallet's commands were waiting for that window. The ledger allows one caller 8 MB. We did not try a larger window.

## Since then

Reading past payments, the sweep, and what a restore may have lost have left `Sender`, for `slots`, `send/sweep` and `restore/lost`. None of those knows of a payment under way. `Sender` went from about 280 methods to 250, and the lines stayed the same.
What is left is one payment's state machine. Its pursuit of a late attempt and its waiting callers would each need a dozen calls back into it, which is a pointer to the parent by another name. [The last tenth](last-tenth.md) has the later work on CPU.
