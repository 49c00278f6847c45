# 3661. A repeat pays a receiver again whom the suspense account has paid for a hop in doubt

- State: fixed
- Class: A
- Takes: a restore of the sender's ledger from a backup that lacks a universal payment, one of the receiver's from a backup that holds it, and the loss of every copy of the signature
- Found by: an independent trial
- Tests: `TestARepeatDoesNotPayAReceiverWhomTheSuspenseAccountHasPaid`

**How it shows.** The receiver's ledger lists the last hop as `in_doubt`. Its operator finds that the customer was told `paid`, and that the sender has not paid again, and so has the suspense account pay. The sender then repeats its key, which is a new order. The receiver has the money twice, nothing was waived, and nothing is listed.

**Cause.** The sender's ledger hears nothing of a hop that is frozen on another, so it forgets the key though that hop has its stub.

**The fix.** The connector now sends the origin a frozen hop's stub, with or without a signature. The sender's ledger lists the lost first hop as `in_doubt`, and holds its key. A dismissal fills the slot with a refund, so a repeat is told `refunded`, and pays nothing.
