# Receiving: one stage, one command a round, and tickets

**The problem.** An incoming payment was a struct with ten booleans and a chain of closures. It cost its wallet two ledger commands, and was shown only when both had committed.
On `world` that commit takes 150 ms, which put the median at 700 ms where the aim is 575.

**The decision.** An offer has a named stage (`receive/offer.go`). One `Receive` command files a round's records and consents. A client that asks for *tickets* is shown the offer at once,
with its consents, and hands them back to accept. The way round the core for acceptances is kept, but only for one that is 250 ms late.

`world` at 2 million an hour, on 32 cores, seed 1463, three runs of 20 s each, by turns:

| Receivers accept | p50, ms | p99, ms | Its marks |
|---|---|---|---|
| by ID | 689, 702, 705 | 1,562, 1,565, 1,567 | missed |
| by ticket | 544, 548, 548 | 1,223, 1,225, 1,241 | met |

So the p99 is at its target of 1,230, with no margin. **A client that accepts by ID gains nothing in distance,** and nor do webhooks or Open Payments. `bench` uses tickets unless it is given `--by-id`.

The rewrite by itself, as `lab/cost` counts a wallet's two sides together:

| For a payment | Atomic, before | after | Universal, before | after |
|---|---|---|---|---|
| Allocations | 454 | 253 | 337 | 200 |
| Digests | 80 | 70 | 35 | 30 |
| Messages | 8.1 | 6.1 | 3 | 2 |
| Ledger commands | 3 | 1.0 | 3 | 2.0 |

The first column is the budget as it then stood, so some of the fall in allocations may be from other changes of the same hour.

## Tickets

Bug 74 is that a shown offer must stand though the wallet loses its disk and a connector is down. Somebody must hold the consents, and the only party that can without a round trip is the customer.
Consents prove themselves, so a ticket needs no seal, and the wallet reads one only if it lacks them. Three rules keep the rest:

- **No withdrawal of what an earlier process may have shown.** A row, written before the first ticket, says that this wallet gives them. A later process then bars no inherited escrow, even for a forged consent. Such a payment waits for its deadline.
- **A ticket is given only under a term that the ledger has confirmed on this link,** so no successor has seen the escrow.
- **An acceptance is called saved only when its consents are filed too,** since the customer may then drop the ticket.

Bug 52 stays closed because an end is still told only after its record. Two things are weaker for a ticket, and the guide says so. If the wallet dies within that one commit, and a key is revoked before it is back, the offer is gone.
And a cheating sender's wallet can have an old ID offered again, if the wallet no longer remembers it. Automatic acceptance has always had both.

## Why each payment still has a record

The plan was to put the keys that a wallet believes in rows, and keep no record. We worked through these, and built none:

| Design | Why not |
|---|---|
| Believed keys in rows | It gives bug 52, but not bug 79: that one ID names one escrow for good needs an index by payment ID. It also cannot tell an offer that was shown from one that was forged while the wallet was down, without a lease that is renewed all day. |
| A mark on the held escrow | The same lack of an index. An escrow may also settle before its mark, and settled records never change. |
| Terms that commit to the last escrow's ID | That ID depends on the terms. To bind the first hop and the route would show the receiver every connector. |

The record is that index entry: a voided slot with a note of 70 bytes, in no stream, and with no command or reply of its own.

## Express was deleted, and part of it came back

Express lent the API a copy of every listed offer, in three maps, and on a starved wallet signed each call as a batch of its own. Commit 8eb65133 has none of it.

| Test | With Express | With nothing | With the rescue |
|---|---|---|---|
| A wallet that is really starved, with 1,000 orders a second: timely acceptances left unpaid | 0 of 40, twice | 0 of 40, twice | 0 of 40, once |
| A round that is held for 5 s, in three cases | not run again | all refunded | all paid |

We first took the top row for the answer, and landed the deletion. The tests of the second row are in the timed tier, and we found them only when we read bug 64's page for this entry.
Real rounds may no longer last so long, but nothing bounds them. The rescue (`receive/rescue.go`) reads the core's own map under a lock, so an offer costs it two uncontended locks and an atomic store.
It acts only after 250 ms, and the call still goes to the core, so there is no second way to learn of an answer.

## Smaller choices

- **Long consents count eight times in the window of filings.** `TestDustThatIsAcceptedByHandCostsNobodyElseAPayment` failed once without that, on cores that other tests were using, and passed its one run with it. So the cause is not proven.
- **Fairness only under a backlog.** Chores and filings are done in order of arrival if a round can do them all, and otherwise go into the fair queue.
- **One timer an offer.** A later reminder moves a field, and the timer is set again only if it fires.
- **Universal acceptances are signed at the round's end, on all the wallet's cores.** A job would cost a second round. The gain on a wallet with many cores was not measured.
- **An answer is one visit to the core,** where it was two.
- **Bodies are decoded by one strict library call.** The old decoder, with its second pass for repeated names, now only words the refusal.
- **Events are encoded by hand,** and a test compares them with `encoding/json` on random values.

## Limits that a higher rate will meet

A wallet submits at most 100,000 answers a second, and about 56 MB of ordinary ones. Each connector may have 8,192 consents ahead of their escrows. A provider's stream is cut at 262,144 events behind, and then replays from the ledger, which is far dearer.
Both ends of a stream are one goroutine. Tickets add about 1 KB to an offer and to its acceptance, and what that costs at the top rate was not measured.

## Tests that changed

`TestAnEventIsAsEncodingJSONWritesIt` replaces `TestAnEventIsWrittenAsTheEncoderWouldWriteIt`. Express's three unit tests now drive the rescue. Two tests of dust follow the round's budget, which went from 256 chores to 1,024.
The simulator's last check lets a ledger's history end in records, which no stream shows.

## The rules for a payment's record

The record is the note of a voided slot of the receiver's account, whose key is the payment's ID. It names the escrow and the key that sealed its letter.

- A restarted wallet offers a recorded escrow again, whatever has become of keys, members, trust and bounds.
- Events, history, statements and webhooks all go by the record, so they do not change. If the wallet's key file has lost the key that a letter was sealed to, the payment keeps its ID, amount and state, and shows its last hop's payer and no memo. A payment between two of the wallet's customers loses nothing, since the sender's note has its details.
- A slot is filled once, so an ID names one escrow, and ends once. Any other escrow with the same terms is turned away. If it executes all the same, it is a plain transfer.
- A settled escrow with no record is judged when it is first read, and recorded if it is a payment. It is none if a thief may have sealed its letter, unless the wallet's own sound key accepted it.
- That doubt does not apply to what was listed by a release that kept no records. A row says which part of the history that is. It is fixed at the upgrade, before the wallet serves.
- Payments that an earlier release took have no records. So a starting wallet reads its history backwards, at 2,000 escrows a second at most, and records them. Each record says how far that is known to have been done, and the reading stops there.
- If the ledger has no space for a record, the payment goes on without one. It is recorded when it is next read, or at the wallet's next start.

A letter's key must have been current when its escrow was prepared, and not be revoked. Nor may the letter be sealed to a key of the wallet's own that may have been stolen by then, since a reader's key can write one too.
Neither rule applies to a payment straight from one of its customers to another, whose sender the ledger itself shows.
An earlier process may have signed for an offer and died before it saved that. So the decline of an offer from before the start is answered only when the offer has ended, with `key_reused` if it was paid.
