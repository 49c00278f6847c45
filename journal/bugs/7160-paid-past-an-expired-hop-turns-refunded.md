# 7160. A universal order that was told `paid` turns `refunded` after a restore, if a middle hop had expired

- State: open
- Class: B
- Takes: two connectors that are out for longer than their gaps, and then a restore of the sender's ledger
- Found by: CI
- Tests: `TestAPaidOrderWhoseMiddleHopExpiredIsNotRefundedAfterARestore`

**How it shows.** The receiver is paid, and the second connector never claims, so the middle hop is refunded. The origin claims the first hop before the first connector hands it back, and the sender is told `paid`. A restore then loses that hop. The first connector reports its refunded one, the second is waived, and the order ends as `refunded`, with the sender not charged.

**Cause.** It came of the fix of [5130](5130-a-restarted-origin-claims-too-late.md), by which the origin claims without knowing how later hops have ended. Reconciling still takes any refunded hop for the end of its order.
Each of the two changes passed the model by itself. The assertion of [5470](5470-paid-turns-refunded-when-a-waived-connector-returns.md) failed once they were merged, with `UNIVERSAL CHEAT=2`, and the simulator then showed the same.

**Why the fix of 5130 stays.** Without it an honest connector loses money, with no restore. Here the sender gains, and the loss stays with the connector that was late.

**The model.** Its assertion now leaves out only the runs in which the origin claims past an expired hop, which it could not do before. With `OVERTAKEN` it leaves out none, and `lab/models/check` expects that to fail.

**What to try.** The origin could look for the signature before it lets a refunded hop end a universal order, as it does for one in doubt. It would have to do so only for an order that it had told `paid`, or it would charge one that it had told `refunded`, which is [5491](5491-a-refunded-order-is-charged-after-a-restore.md). Both need the final answer to be kept outside the ledger.
