# 3802. An account can change hands before another ledger's wallet has listed the break that is owed to it

- State: fixed
- Class: A
- Takes: a restore, a payment whose connector stays away, a sender's wallet that is down, and a change of holder before that is back
- Found by: a review
- Tests: `TestNoAccountIsClosedWhileABreakMayYetBeListedForIt`

**How it showed.** This is what [3721](3721-a-break-pays-the-next-holder.md) and [3741](3741-a-pooled-break-pays-the-next-holder.md) left. With no break listed yet, the closing was taken. To settle the break later pays whoever has the account then. The test shows the closing; the payment was not run.

**The fix.** After a restore, no account is closed until every connector has finished and every other ledger's wallet has checked. The refusal names those that have not, and the operator can waive them. A wallet that joins later and never runs needs that waiver too.

**What it does not cover.** After a waiver it can still happen, which is [bug 6040](6040-a-late-break-pays-the-next-holder.md). A closing during the halt did not wait at first, which was [bug 3970](3970-a-closing-during-the-halt.md).
The ledger could instead remember each account that has been closed since its restore, and pay late breaks to the provider. That would cover a waiver too, and needs new state in the book and a command for pooled closings. It has not been built.
