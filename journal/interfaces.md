# Every interface but the payment

**Problem.** Only the payment had been measured. Nobody knew whether statements, exports, replays and the rest grow faster than their answers, or what they cost once their history is in the archive.

**Decision.** Time them all through HTTP and the commands, with [benchmarks](../lab/interfaces/doc.go) that take any version's programs. Two things were far worse than they should be, and both are fixed:
a statement read far more than its period, and a replay or an export from the archive searched it once for each incoming payment.

The table has milliseconds of CPU for one call, in both wallets, both replicas and the command. Each cell is after 1,000 payments, and then after 50,000. The last column has 50,000, with a horizon of 5 s.

| Call | 701b10d5 | Before | Now | From the archive: before, now |
|---|---|---|---|---|
| Statement of the first 100 lines | 9.4, 299 | 6.1, 176 | 3.9, **5.2** | not run, 13 |
| Statement of the last 100 lines | 9.7, 497 | 5.8, 155 | 3.4, **5.7** | not run, 7.3 |
| Whole statement, with a tenth of all payments | 8.2, 345 | 5.5, 194 | 5.6, 210 | 1,029, **332** |
| Whole statement of ten old payments | 1.6, 1.6 | 1.9, 1.2 | 1.7, 2.2 | 10, 13 |
| Stream that replays all | 93, 5,176 | 55, 2,167 | 50, 1,694 | 98,062, **2,022** |
| Stream that replays ten | 7.0, 11 | 3.0, 3.0 | 2.9, 3.5 | 15, 15 |
| Export of all | none | 151, 4,251 | 77, **2,097** | 99,587, **3,375** |
| Export of the last 1,000 | none | 116, 87 | 77, 43 | 2,466, **54** |
| Export of the first 1,000 | none | 147, 975 | 86, 648 | 1,537, 1,358 |
| Page of history | 12, 3.6 | 4.6, 3.6 | 4.8, 5.5 | 4.8, not run |
| Oldest receipt | 0.8, 0.5 | 0.7, 0.3 | 0.4, 0.6 | 1.0, not run |
| Quote | 0.3, 0.1 | 1.1, 0.3 | 0.3, 0.7 | |
| Balance | 0.6, 0.3 | 0.4, 0.3 | 0.3, 0.4 | |
| 1,000 webhooks | 204, 153 | 198, 155 | 221, 160 | |
| Open Payments, with 10 and 500 made: a list | 2.5, 7.3 | 3.1, 3.0 | 3.0, 3.1 | |
| The same: a bill, a quote and a payment | 20, 24 | 20, 20 | 17, 10 | |
| `relay verify` | 43, 36 | 42, 30 | 36, 29 | |
| The same, with `meridian`'s directory | 192, 120 | not run | 180, 220 | |
| The audit of 1,000 and 20,000 payments | 3,354, 14,848 | not run | 256, 4,145 | |

Each figure is from one run, on two cores that were shared with builds, and includes what the nodes spend while idle. **A factor of two is within the noise,** as the rows that should be flat show.
In an earlier run, 701b10d5's quote took 0.6 and 4.5. A quote now also checks the receiver's account, so it may well be dearer. We have no figures for more than 50,000 payments, or for distant replicas.
In the last column, "before" already has the changes to statements and to the export, and so shows what keeping records gains by itself.

## Statements

Since [bug 452](bugs/452-statement-after-time-set-back.md), a statement has read its account's history to the present, because a ledger's time can be set back. It also began with all that the replica had at hand.
So last January's statement cost as much as the whole year's.

We considered probing ahead for an earlier time. That can miss one, and is a guess. Instead the book notes the cursor at which its time was last set back. Beyond that, times only rise,
so the ledger ends a reading at `until`, and finds its start by bisection. History from an earlier release counts as out of order, since that kept no such note.
A reading ends only when it meets a later record of the same account, so an account that has since been idle still [visits each volume](bugs/2160-a-quiet-account-visits-every-volume.md).

## Records in other pages

An incoming payment is listed by its record, and a comment said that most are in the same page as their escrows. That is true of a quiet wallet. With 200 payments under way it is false, and the wallet asked for each record alone.
At hand that is cheap, so the first table did not show it. In the archive each is a search of three hours' volumes. The short horizon exaggerates that, since it makes many small volumes.

The wallet now keeps the last 16,384 to 32,768 records that its readings have passed. It uses one only for the escrow that it names, and forgets them all in a new era.

## The export

It read its period three times, and now reads it twice, since a page of the wallet's history carries its escrows. That took it from 85 to 61 µs a payment. A tenth of the rest was the regular expression
that guards cells against formulas, which plain names now skip. With larger writes too, it takes 42 µs. It [still reads all that has happened since its period](bugs/1529-export-reads-thrice.md), for the closing balances.

## Quotes and limits

We first put the largest payment in a listing's pair, as [bug 1804](bugs/1804-quote-beyond-largest.md) suggested. But a listing is signed just as it was in the last release, and that must not change. So limits are a message of their own,
which only a linked wallet gets. That is enough, since no other wallet's quote is firm.

## What was left open

**[Open Payments' rows](bugs/1100-paid-records-fill-the-rows.md).** We worked through two designs, and built neither. Letting paid records expire deletes metadata that was confirmed as saved.
Moving them to voided slots brings back the store that [rows replaced](open-payments-on-rows.md): a note holds half of the longest record, and lists need two more indexes in slots. Lists in order would also
keep a month of records behind each open bill, so the quota would still allow only about one a second. What it needs is rows that the ledger keeps on disk and serves by range.

**[A lone replica with distant notaries](bugs/1325-distant-notaries-never-confirm.md).** An answer that is a second old looks just like a clock that is a second ahead, so no comparison can be loosened safely.
The replica could serve with two times, as it does [with no notary](lone-clock.md#with-no-notary). That changes a rule that protects money, and so needs a model first.
