# 1340. After a restore, a universal payment that cannot go on stays locked until its expiry, and reconciling waits for it

- State: fixed
- Class: E
- Takes: a restore of a later ledger of its route, while it is in flight
- Found by: `TestLedgersReconcileUnderLoad`, which ran out of time in CI
- Tests: `TestAPaymentThatCannotGoOnAfterARestoreIsRefundedBeforeItsExpiry`, `TestLedgersReconcileUnderLoad`

**How it shows.** The restored ledger opens within seconds, but a connector has not finished for about two minutes, at that test's bounds. The operator is told to wait for that before settling breaks. No money is lost.

**Cause.** Since the fix of bug 1001, a connector does not hand back an incoming escrow whose payout was refunded on a restored ledger. Its audit looks at that escrow until it settles.
With that one case disabled, the test's six rounds finished in 1.4 to 5.4 s each. With it, the second took 129 s.

**The fix.** The connector sends the origin `Stuck`, and hands the escrow back after `Disclaim`. The origin says that only when no hop has executed, and no later one can. [The journal](../in-flight-at-a-restore.md#handing-back-on-the-origins-word) has the model.

**What is left.** The escrow still waits for its expiry if the payment has no readable stub, or its origin or one of its ledgers is silent.
