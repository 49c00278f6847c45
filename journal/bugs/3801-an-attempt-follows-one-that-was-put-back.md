# 3801. A ledger takes a third attempt after the first has been paid over its refund

- State: fixed
- Class: A
- Takes: a restore, an order that is refunded twice across it, and a late proof of its first attempt just as the third is on its way
- Found by: a review
- Tests: `TestNoAttemptFollowsOneThatWasPutBack`

**How it showed.** It was found by reading, in the search for [a breach that CI reported](../a-false-double-payment.md), and is shown on the book alone. The first attempt is held in the backup, and is handed back after the restore. The second is refunded too. A proof of the first then comes, and the operator settles its break, so it executes. The ledger then took the wallet's `Prepare` of the third, which could pay again.

**Cause.** A slot was checked only against the one before it. That is enough while refunds are final, but a restore lets a proof pay a hop over its refund. The wallet stops once it sees that, so its command had to be on its way.

**The fix.** A ledger that has been restored checks every earlier attempt, and refuses the command as `attempt_out_of_order`. It still takes a `Void`, which moves nothing, and by which the wallet finds the paid attempt.
