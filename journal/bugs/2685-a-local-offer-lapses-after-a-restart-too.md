# 2685. A universal offer within one ledger is refunded after a restore, if its wallet has restarted or has a standby

- State: open
- Class: E
- Family: restores
- Takes: a restore while the offer is open
- Found by: a review
- Tests: `TestAUniversalOfferWithinOneLedgerGoesOnAfterARestoreAndARestart`

**How it shows.** It is what remains of bug 2682. The same happens if the wallet has not reached the ledger 5 s after it opens. No money is lost, unless the offer was accepted in the lost window, and every copy of its signature is lost, which is bug 2991. The order fails as `lost_in_restore`.

**Why it is open.** Nothing that survives says whether the offer was declined in the lost window. If it was, to thaw it could pay an order that was told `refunded`. A refund is the safe end.

So the answer would have to be kept off the lost ledger. A wallet could sync each decline to its own disk before it says so. But it cannot tell an old disk from a whole one, nor see its standby's, so it still could not thaw safely.

[The files of signatures](2720-a-paid-local-payment-is-refunded.md) do not help. A record in one proves a payment, whatever else the file lacks. To thaw would rest on the absence of a record, and so on the file being whole.
Take one run in which the offer stayed open, and another in which it was declined and the wallet then came back with a disk from before that. The two leave the same bytes, and the second must not pay.
