# 1001. If two middle ledgers are restored under a universal payment in flight, its hops there may not be put back, and the operator pays

- State: fixed
- Class: A
- Takes: a restore of two neighbouring ledgers at once, while a universal payment is in flight across both
- Found by: the outside check, in CI
- Tests: `TestALostHopThatWasPreparedAgainAndHandedBackIsPutBack`, `TestAnEscrowIsNotHandedBackWhileItsOnwardHopMayBeLost`, `TestAConnectorListsWhatItKeepsThoughItsOwnLedgersLostNothing`, `TestAUniversalPaymentInFlightIsPaidOnEveryHopWheneverItsLedgersAreRestored`, `lab/check/setbacks.py --seed 4 --seconds 1 --rate 30 --only restore:B+C:2`

**How it showed.** A universal payment went from D by C and B to A. Its receiver was paid on A at about the time that B and C died, and both were restored from before it.
The sender was told `paid` just after the restore, 30 ms before the deadline. The middle hops did not all come back: the last connector listed an `unpaid` break, which B's suspense account paid,
and another connector kept the money with no break to say so. The rules `paid_stays_paid` and `breaks_match_accounts` each failed for two payments of 400. Sender and receiver were both right.

It failed once, at e3140f2b. The same command passed in CI at two earlier commits, so it needs a race.

**Cause.** Ordinary forwarding took an empty slot on a restored ledger to mean that the payment had never passed. C opened just before the deadline, and the first connector prepared its hop again.
The second had too little time, voided its slot on B, and handed that hop back. Meanwhile the origin had claimed the first hop. C then refused the `Reinstate`, since the refund was of its own era, and only the ledger of an incoming hop was told of a surplus.

The simulator showed a far wider case of the same fault. If C opened after the deadline and before B, the first connector handed the first hop back before the origin had the signature. The sender was refunded, and the operator paid.

**The fix** has three parts, and [the journal](../in-flight-at-a-restore.md) has the sweep and the model.
A connector's universal escrow stays in doubt though it was prepared and refunded in the new era. No connector hands back an escrow that is older than its onward ledger's era. And a surplus is listed whichever ledger paid it.

**What is left.** If an outage outlasts the expiry of a hop on a ledger that lost nothing, that refund is final, and the suspense account pays. The breaks then equal the accounts.
