# 5490. A paid order is told as pending after a restore

- State: fixed
- Class: B
- Takes: a restore of the sender's ledger from a backup that holds the payment's escrow
- Found by: an independent trial (G49)
- Tests: `TestAPaidOrderIsNotToldAsPendingAfterARestore`, `TestAnOperatorEndsWhatIsInDoubt`

**How it shows.** A payment is held in the backup, and is then paid. After the restore, a read of its key says `pending` until its proof is back, and so does a stream that has already said `paid`. It happens in both modes. No money moves wrongly, but promise 7 says that a final answer never changes.

**Cause.** `Sender.PaymentFor` and `Sender.recorded` tell any held escrow as pending, though one from before the restore may have ended in the lost window. An order that the backup lacks rightly gets `unavailable`.

**The fix.** An attempt from before a restore is never called `pending`. Until its order ends, a read, a trace or a repeat is `unavailable`, and streams say nothing of it. A read that waits for the end still waits.

**Cost.** A payment that is truly still under way is unknown for as long.

**What remains** is [7992](7992-a-paid-order-is-listed-as-pending.md). `GET /payments` still lists such an order among those that have not ended. The console relies on that list to keep a clerk from paying again, so we left it.

**Why the checks missed it.** The guide said that an order in doubt stays `pending`, so they expected that, and `lab/check` excuses it until the ledger has opened.
