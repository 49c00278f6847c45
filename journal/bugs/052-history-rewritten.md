# 52. A receiver's statement loses its payers, memos and IDs when the sender's wallet drops an old key or leaves

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestAReceiversHistoryDoesNotChange`, `TestAReceiversRecordOutlastsTheSendersWalletsEntry`, `TestAReceiversStatementOutlastsTheSendersKeyChanges`, `TestBooksOutliveTheKeysOfWallets`, `TestAnUnrecordedPaymentIsRecordedWhenItIsFirstRead`, `TestAStartingWalletRecordsThePaymentsThatHaveNoRecord`, `TestARecordClaimsNothingUntilTheSweepHasEnded`, `TestOnlyAnAutomaticAcceptanceIsAheadOfTheRecord`, `TestAnEndThatWaitsForItsRecordHoldsTheCursor`, `TestARecordThatFindsNoSpaceIsLeftToTheNextSweep`

**How it showed.** The sender's wallet changed its key 16 times, left a grant out of its entry, or was expelled. Old incoming payments turned into transfers from the connector, under other IDs and with no memo, and refunded ones vanished.
On real processes: "the event was payment 762f2c18 from A:1, "invoice 4711". Replayed, it is payment ed74e15f from B:C". Webhooks that started again posted such a payment under a new ID, so an endpoint counted it twice.

**Promise broken.** guides/keys.md: a node keeps old keys "to read its history". No document says that a record can change.

**Cause.** The wallet judged an escrow afresh each time that it read it, by the directory as it then was. An entry lists only its latest 16 keys, and an expelled firm has none.
Bugs [55](055-revoked-key-forges-letters.md), [79](079-one-id-refunded-and-paid.md), [256](256-restart-with-less-trust.md) and [279](279-restart-after-a-stolen-key.md) have the same cause, and share the fix.

**The fix.** The wallet judges an escrow once, and leaves a *record* of that with its ledger (`receive/records.go`). The record is the note of a voided slot of the receiver's account, whose key is the payment's ID.
It names the escrow and the public key that sealed its letter. From then on the stream and the history open the letter with that key, and consult no directory (`receive/ends.go`).

- The customer is told nothing until the record has committed. An end that has to wait for it holds back the cursors of later events, so that a stream which resumes cannot miss it.
- An automatic acceptance does not wait. The record takes its turn with the receiver's own orders, so a customer could otherwise hold up its prompt payments.
- A payment that an earlier release took has no record, and nor may one that was accepted unasked just before a crash, or that came as the ledger's disk filled. It gets one when it is first read, and a starting wallet reads its history back for that purpose (`receive/sweep.go`).
  Each record carries the cursor up to which this is known to be done, so the reading needs no disk, and is short after the first time.
- The ledger's rules and formats do not change, so its replicas and its wallet can be upgraded in any order.

The record has nothing from the letter, because the receiver's ledger must not see the sender's account or the memo. So a wallet that has lost its key file keeps each payment's ID, amount and state, but shows the last hop's payer and no memo.
Nobody can read those letters any more, and the promise holds only while old keys stay in the file. Nor can a payment be recorded whose key had already left the directory before the upgrade: it stays a transfer.

**What it costs.** One more command and one more row, with a note of about 70 bytes, for each incoming payment on its last ledger. An offer is shown one commit later.
A page of history has about half as many incoming payments, so a statement takes up to twice as many pages, and it costs a read for each payment whose record is in another page. An escrow that ends without having been offered costs a read too.
The first start after the upgrade writes a record for every old payment, at 2,000 a second at most. A wallet that has never been paid reads all its history at each start, at that pace. The effect on the peak rate was not measured.
There is one new stored format, the record. An earlier release ignores it.

**The tests.** The first four failed without the fix, and pass with it. The others were written with the fix, for old payments, the sweep, and the order of record, answer and news.
`lab/check/known.py --seed 1 --seconds 40 --only churn` passed its check of the books in 2 runs of 2. The first run failed another check, which was [bug 330](330-own-payment-lost-at-a-late-reload.md); with that fixed, the second passed whole.
