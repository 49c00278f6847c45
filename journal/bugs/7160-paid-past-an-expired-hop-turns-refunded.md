# 7160. A universal order that was told `paid` turns `refunded` after a restore, if a middle hop had expired

- State: fixed
- Class: B
- Takes: two connectors that are out for longer than their gaps, and then a restore of the sender's ledger
- Found by: CI
- Tests: `TestAPaidOrderWhoseMiddleHopExpiredIsNotRefundedAfterARestore`

**How it shows.** The receiver is paid, and the second connector never claims, so the middle hop is refunded. The origin claims the first hop before the first connector hands it back, and the sender is told `paid`. A restore then loses that hop. The first connector reports its refunded one, the second is waived, and the order ends as `refunded`, with the sender not charged.

**Cause.** It came of the fix of [5130](5130-a-restarted-origin-claims-too-late.md), by which the origin claims without knowing how later hops have ended. Reconciling still takes any refunded hop for the end of its order.
Each of the two changes passed the model by itself. The assertion of [5470](5470-paid-turns-refunded-when-a-waived-connector-returns.md) failed once they were merged, with `UNIVERSAL CHEAT=2`, and the simulator then showed the same.

**Why the fix of 5130 stays.** Without it an honest connector loses money, with no restore. Here the sender gains, and the loss stays with the connector that was late.

**The fix.** Before a refunded hop ends a universal order, the origin looks for that payment among those whose first hops it has seen execute, in its memory and on its disk. If it is there, the first hop is put back. [5491](5491-a-refunded-order-is-charged-after-a-restore.md) is the other half of that rule.

**The model** has that step. It asserts that the step is needed only if a first hop was claimed, before any restore, while the hop before the last was refunded. With `FORGETFUL` it fails, as it should.

**Cost.** A restore reads the wallet's file of signatures if any universal hop was refunded. A disk that hangs delays the ledger's opening by one repeat of the connector's, which is 2 s.

**What remains** is [7991](7991-a-final-answer-is-lost-with-the-wallets-disk.md). If the wallet's disk is lost with the ledger, or its standby has taken over, no copy of the answer is left. The two runs, in which the sender was told `paid` and `refunded`, then look the same.
