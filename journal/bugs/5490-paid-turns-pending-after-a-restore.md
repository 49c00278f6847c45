# 5490. A paid order is told as pending after a restore

- State: open
- Class: B
- Takes: a restore of the sender's ledger from a backup that holds the payment's escrow
- Found by: an independent trial (G49)
- Tests: `TestAPaidOrderIsNotToldAsPendingAfterARestore`

**How it shows.** A payment is held in the backup, and is then paid. After the restore, a read of its key says `pending` until its proof is back, and so does a stream that has already said `paid`. It happens in both modes. No money moves wrongly, but promise 7 says that a final answer never changes.

**Cause.** `Sender.PaymentFor` and `Sender.recorded` tell any held escrow as pending, though one from before the restore may have ended in the lost window. An order that the backup lacks rightly gets `unavailable`.

**What would fix it.** The wallet's view needs the value "unknown". A held first hop from before the restore would be `unavailable` to a read, and absent from streams, until it thaws or ends. An atomic one does not thaw, so a payment that is truly still under way would be unknown until its verdict. The guide to reconciling says that an order in doubt stays `pending`, and would change too. Nothing has been built.

**Why the checks miss it.** The guide says that an order in doubt stays `pending`, so they expect that, and `lab/check` excuses it until the ledger has opened.
