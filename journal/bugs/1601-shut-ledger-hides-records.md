# 1601. While a restored ledger is shut, its wallet neither lists nor ends the offers that the backup has

- State: open
- Class: E
- Takes: a restore while offers are open
- Found by: the trial of the wallet and the loop
- Tests: `TestAShutLedgerStillShowsARecordThatItHas`

**How it shows.** A shut ledger answers `busy` to every `Receive`, even one whose records it has. It still answers a `Void` of a filled slot, which is how a wallet read those records before.

The test shows that much, and the rest is from reading the wallet. Until the ledger opens, an offer that had been shown is not listed again, `GET /offers` waits, and the offer's end is not told.
A customer can still accept by ID. An automatic acceptance waits unless the payment is prompt, so that payment may be refunded. No money is lost.

**A way to fix it,** not built. It is not enough to let through a `Receive` that fills no slot, since under load most batches have one that is empty.
`Received` should name the records that were held back, and the wallet should file those again.
