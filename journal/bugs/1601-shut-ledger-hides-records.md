# 1601. While a restored ledger is shut, its wallet neither lists nor ends the offers that the backup has

- State: fixed
- Class: E
- Takes: a restore while offers are open
- Found by: the trial of the wallet and the loop
- Tests: `TestTheOffersInABackupAreListedAndEndWhileItsLedgerIsShut`

**How it showed.** A shut ledger answers `busy` to every `Receive`, even one whose records it has. It still answers a `Void` of a filled slot, which is how a wallet read those records before.

Until the ledger opens, an offer that had been shown is not listed again, `GET /offers` waits, and the offer's end is not told.
A customer can still accept by ID. An automatic acceptance waits unless the payment is prompt, so that payment may be refunded. No money is lost.

**The fix.** The wallet reads the record of an offer from before the restore, and files only what is missing. An offer whose record the backup lacks waits for the ledger to open, as a new payment does.
The first plan was to have the book answer part of a `Receive`, which would have changed how logs replay. The test of that plan has given way to one of what the customer sees.

**Cost.** One read for each offer that is open at a restore.
