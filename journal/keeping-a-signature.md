# Telling a receiver only once its signature is kept

**The problem.** A receiver was told `paid` when only its own site had the signature ([2684](bugs/2684-a-spare-signature-is-lost-too.md)), and the other copies were synced once a second ([2991](bugs/2991-every-copy-of-a-signature-is-lost.md)). An origin that was down could not carry a signature past a ledger that was out ([2408](bugs/2408-a-hop-expires-during-a-restore.md)).

**The decision.** The receiver's wallet asks the origin `WantKept`. The origin answers `Kept` once its first hop has ended and its disk has synced. The customer is told then, or after 3 s.
If the origin has answered nothing for 2 s by then, the wallet sends the signature to every connector that joins two ledgers of the route. A connector uses it when half of its gap is left, and only if it has not seen its outgoing hop end.

| The receiver is told once | Loss of its site | And of the origin's memory | Loss of every ledger, and a power cut | Why not |
|---|---|---|---|---|
| its ledger has executed, as before | if the spare has left | lost | lost | |
| its own disk has synced | if the spare has left | lost | kept | The site has that disk. |
| the origin has the signature before the claim | kept | kept | kept | A ledger that is merely slow would give the sender a receipt for a refunded hop. |
| the origin's disk has synced the spare | kept | kept, unless that disk goes too | kept | A restarted origin would have to search its disk for every late payment. |
| **the first hop has ended, and the origin's disk has synced** | kept | kept | kept | |

The first and last rows are tested, and the others are reasoned.

## Choices

**The wait has an end.** Outcomes reach Open Payments and a bank's core in the ledger's order, so each waits for those before it. An origin that dies delays them all once, by 3 s. A hostile one can do so for as long as it goes on paying. It cannot slow their rate. [Webhooks do not wait](bugs/8000-a-silent-origin-delays-every-webhook.md) for each other.

**The origin syncs only when it is asked,** and at most 50 times a second. A disk that has failed does not keep it from answering. No money waits for any of this.

**Connectors get no proof that the receiver was paid.** The last ledger's word names the last hop, which they cannot check. A digest in each letter would have let them, at the price of a longer letter for every payment.
Instead they wait. A receiver that signs and declines has every hop handed back long before, so it gains only while a ledger is out, and then only gives a connector its own customer's money.
Our first model let a connector claim at once, and failed: a confirmed payment was left with its first hop alone.

**A connector that restarts forgets such a signature,** and a standby is not sent one.

## The cost

In `lab/cost`, a universal payment costs its two wallets 6.4 more allocations (of 73), 1.8 KB more of memory (of 25), one more digest and 82 more bytes sent (of 1,628). Their budgets were raised by that. An atomic payment costs nothing more.
The receiver hears of its payment about one message and one sync after the sender does, where it used to hear first. The sender's time does not wait for any of it.

These are single audited runs on two cores of a shared machine, whose speed drifts by more than the differences in CPU. The first figure is from before the change. The count of syncs leaves out the wallets' files, so we have no figure for those.

| For each payment | The wallets' packets | The wallets' CPU | All nodes' CPU | Verdict |
|---|---|---|---|---|
| `small-universal` at 1 million an hour | 2.6, 3.8 | 1,081 µs, 1,108 | 5.15 ms, 4.92 | Both pass. |
| `corridor` in universal mode, at 4 million | 0.65, 0.81 | 198 µs, 227 | 0.90 ms, 0.96 | Both pass. |
