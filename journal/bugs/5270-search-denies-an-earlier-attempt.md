# 5270. A search denies an ID that the wallet gave out, once a second attempt has followed

- State: fixed
- Class: B
- Takes: plain use
- Found by: CI, and an independent trial (G27, K17)
- Tests: `TestTheIDThatAnOrderWasAnsweredWithFindsItAfterAnotherAttempt`, `TestAPaymentIsFoundByItsIDByThoseWhoMayReadIt`

**How it showed.** The second test failed in two runs of CI, and 101 times in 200 on overloaded cores. An order is answered with its first attempt's ID. If that attempt was refunded and another followed, `GET /v1/payments/{id}` said `not_found` for ever, though the order was pending or paid.
The test met this by chance: a wallet says that all its accounts accept by themselves only 500 ms after its start, so only a slow run's first attempt was prompt, and was handed back.

**Cause.** The search went by the history's views. Those leave out a sender's refunded attempts, since a later slot ends the order. While the wallet's stream was behind a read by key, it also denied the new attempt's ID.

**The fix.** A search by ID also looks at refunded attempts, which the ledger's sieve already let through, and then reads the order by its key. An order under way is read by its key too, so a search is never behind that read.
If the account has had another holder since, the key may be that one's, so the search takes the first end of that key after the attempt.

**Cost.** One more read for a payment that is under way or was tried again. Nothing more is stored. A trial patch for the earlier index would have added 8 bytes to each entry.

**Why our checks missed it.** `lab/life` finds each payment by the ID with which it ended. The simulator and the audit do not call the API's search.
