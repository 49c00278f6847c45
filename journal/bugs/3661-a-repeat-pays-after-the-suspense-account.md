# 3661. A repeat pays a receiver again whom the suspense account has paid for a hop in doubt

- State: open
- Class: A
- Takes: a restore of the sender's ledger from a backup that lacks a universal payment, one of the receiver's from a backup that holds it, and the loss of every copy of the signature
- Found by: an independent trial
- Tests: `TestARepeatDoesNotPayAReceiverWhomTheSuspenseAccountHasPaid`

**How it shows.** The receiver's ledger lists the last hop as `in_doubt`. Its operator finds that the customer was told `paid`, and that the sender has not paid again, and so has the suspense account pay. The sender then repeats its key, which is a new order. The receiver has the money twice, nothing was waived, and nothing is listed.

**Cause.** The sender's ledger hears nothing of a hop that is frozen on another, so it forgets the key though that hop has its stub.
