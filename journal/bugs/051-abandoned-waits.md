# 51. After 64 waits have timed out, every wait for a payment and every repeat of its order is told busy

- State: fixed
- Class: B
- Takes: plain use
- Found by: the opening review
- Tests: `TestWaitsThatHaveTimedOutDoNotLockAPayment`, `TestWaitsThatWereGivenUpKeepNobodyFromAPayment`

**Seen at ccfae1d** (real nodes in one process): "wait number 65, with no other call open: busy: too many payments are under way"; 1 of 1 run of each, 4 and 6 s. Ten waits pass.

**How it showed.** An application waits for a slow receiver, one call at a time, each with a timeout. From the 65th call until the payment ends, waits are refused as `busy`. So is a repeat of the order, although its money is locked.

**Promise broken.** guides/application.md: "After a timeout or an error, send the same order again." In wallet.md, `busy` for an order means that "nothing is recorded".

**Cause.** `askAnyway` (`api/core.go`) returns when the caller's context ends, but never tells the core. The waiter stays in `payment.waiters` until the payment is final. `payment.wait` (`send.go`) applies `maxWaiters` even to a call that it could answer at once.

**The fix.** Each waiter carries a way to tell that its caller has gone, and those that have are dropped before the rest are counted.
Open Payments uses the same calls.

**What it costs.** Nothing.

**The tests.** Both failed as above, and pass.
