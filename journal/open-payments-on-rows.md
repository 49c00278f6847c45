# Open Payments on rows

**Problem.** Open Payments kept its records on the wallet's disk, and copied the most important to write-once slots on the ledger ([the earlier design](open-payments.md)).
Either copy could be old, and nothing said which. Each fix added a way to guess: acts, a roll, a register, serial numbers, rivals and a mending pass for each. Eleven bugs were still open, and most of their pages ended in "this needs a new protocol".

**Decision.** Keep one copy, in the wallet's fenced rows, and nothing on its disk. Suspend whatever a restore may have ended.

| | Before | After |
|---|---|---|
| Lines, without tests | 6,238 in one package | 4,180 in six, and 659 in `migrate` |
| Fields of the largest type | 39 | 12 |
| Places where a fact can be | The disk, the ledger and memory | A row |
| Ask for a grant without consent | 2.7 ms | 5.3 ms |
| Make a bill; read it | 4.9 ms; 2.1 ms | 5.2 ms; 2.5 ms |
| Make a quote | 4.7 ms | 5.9 ms |
| Pay a quote, and read until it is paid | 23 ms | 21 ms |
| Rotate a token without consent, one after another | 501 ms | 3.9 ms |
| A wallet's memory, while one caller leaves 20 long pages a second unread | 48 MB to 1,503 MB in 9 s, where we stopped | 52 MB to 128 MB in 15 s |

The times are medians of 20 to 100 calls from the official client to the demo network, on four cores of a busy machine, in one run of each build. Differences of a millisecond are within its noise.
A distant ledger adds its round trip to every call, since reads now wait for it too. We did not measure that.

## The choices

**Spending and its payment.** The plan was to let the grant's row ride on the payment's `Prepare`. We did not build that. Two payments under one grant would commit their totals in either order,
and a `Prepare` may leave much later than its order, or never. Instead one commit has the new total and a row with the whole order, which any process then places under its key. It costs the one commit that an act did.

**A bill's room.** Bug 874's page has an attempt that counted from the stream, and was undone because a woken twin then overpaid. The missing piece was to commit the room before signing.
With that, the count may lag by any amount: an uncounted payment still holds its room. So offers wait for no history, and rivals, which guessed what an earlier process had signed, are gone. The price is a commit before each acceptance, and [bug 1101](bugs/1101-bill-waits-for-a-long-round.md).

We considered having no place in the stream at all, and looking up each accepted offer after a start. That misses payments that were never accepted here: those that reconciling puts back, and those taken while Open Payments was switched off.

**Quotes** are sealed into their URLs, so a question about a price writes nothing. We first meant to seal the era in too, so that a restore would end them. That is not needed, since a quote's ID is its payment's key, and the key pays once.

**Grants without consent** could be sealed into their tokens likewise, with a row only for an ending. That would be a second path through every handler, so they are rows that expire. A stranger thus costs a share of a commit, and is bounded by a room that counts bytes.

**Checking the term.** A request glances at the rows to find its client, since a key may have to be fetched, and then checks everything again in the turn or snapshot that answers. So it waits for the ledger once.
A denial that came from the glance waits for the check too, or a deposed process would say 404 to its successor's bill.

**A restore** suspends grants, keys and open bills by one flag that the rows keep. Grants without consent have nobody to confirm them, so they end. A bill in doubt cannot show `completed` as true, which would have a shop ship its goods, so it shows false, with a mark.
The old design did one thing better: if the wallet's disk survived a restore, it wrote the lost revocations and spending again by itself. Now a person must confirm. In return the answer no longer depends on which disk the wallet has.
A payment that reconciling puts back has lost its row, and its key does not name its grant. It counts against every grant of the account that could have made it, which errs on the safe side.

**Equal payments with no quote.** The official client signs with a time in seconds and no nonce, so two equal payments in one second are the same bytes as a replay. Paying both would let a retry pay twice. Answering 201 to both was a lie. The second now gets 409, with the first's URL.

**`metadata.relay`** is refused from a client. Keeping the client's would let one application show another a false `state`.

**`debitAmount`** is still a ceiling, because a wallet's order has no way to pay more than the route costs. A paid payment now shows what it did cost. An exact debit needs firm quotes.

## The upgrade

The step reads the old store and the old inscriptions, and takes the later of the two. Where neither follows the other, or the store does not say under which token it was written, it suspends. It changes neither source, so after a crash it runs again.
Its test uses stores and inscriptions that 701b10d5 wrote, with the latest store, an old one and none.

One thing is not carried over: a bill that the store lacks. Its inscription is named by its secret ID, so nothing can list it, and the old release found it only when somebody named it ([bug 1102](bugs/1102-upgrade-lacks-a-bill-that-the-disk-lost.md)).

## What was wrong at first

- A read took its snapshot, waited for the ledger to come back, and answered 200 under a token whose revocation had been waiting for the ledger too. That is linearizable, since the revocation was not confirmed, but bug 902's test forbids it. A read now checks its token again after the wait.
- The search for the most that a debit delivers listed the refusals which mean "too much". A new refusal broke it. It now lists the few that do not.
- A confirmed grant knew only the backup's token, so every application that had rotated in the lost time was shut out, and confirming was of little use. A token now proves when it was issued, and a later one than the grant's can be rotated.
- The parts imported package `wallet` for one function, which made a cycle through `migrate`.

## Tests

`property_test.go` plays seeded series of calls against a model. After every call it deletes both wallets' disks, or swaps in old ones, and compares every answer that can be read. A second test restores both ledgers from the middle of a series. A third pauses a wallet while a copy ends things.

Do they bite? We broke seven things by hand: the check of the term on a read, and on a denial; the doubt of records, and of keys; the saving of spending, and of a bill's room; and the quotes' key.
Six failed one of these tests or `TestAnOldDiskDoesNotOverpayABill`. The denial passed, so the twin's test now also shows the paused wallet a token that only its twin has issued.

These tests went with the mechanisms that they pinned:

| Tests of | What covers their promise now |
|---|---|
| Acts, reading ahead, the roll, the register, series, serial numbers and sealed slots (`read_ahead`, `crowded_read_ahead`, `shared_pass`, `register`, `long_series`, `long_terms`, `twin_endings`, `ledger_memory`, `sealed`, `failed_key_change`, `forked_keys`, `grant_flood`, `recount`) | `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`, `TestAPausedWalletHonoursNothingThatItsTwinEnded`, and the tests of `wallet/state` |
| Mending a restored ledger from the disk (`mend`, `restored_ledger`, `reopened`) | `TestARestoreRevivesNothing`, and `restore_test.go` |
| The store, its sync, its format and its sweep (`shared_sync`, `store_format`, `pages`, `horizon`, `long_list`, `waiting_list`) | The tests of `wallet/state`, `records` and `call` |
| Offers put aside, and trials (`aside`, `failed_offer`, `late_accept`, `twin_bill`) | `resources/offers_test.go` |
| Running beside an earlier release (`upgrade`, `upgrade_keeps_thief`) | `migrate/openpayments_test.go`, and `lab/upgrade` |

## What is left

- Paid records are kept for good, and can fill the wallet's quota ([bug 1100](bugs/1100-paid-records-fill-the-rows.md)).
- A confirmed grant has the token of the backup. If its application rotated that in the lost time, the old token is good again, given the application's key, until the application next rotates.
- The simulator and `lab/check` still do not speak Open Payments.
