# 3930. A payment that a wallet accepted just before its key was lost for good is never counted in its bill

- State: fixed
- Class: B
- Takes: a wallet's key that is lost with no copy, between a payment's execution and its counting
- Found by: CI
- Tests: `TestAPaymentThatALostWalletAcceptedIsCounted`

**How it showed.** That test hung in about one run of four. The incoming payment had been paid, and said that it had received nothing. It was closed and in doubt, so it could not be paid twice.

**Cause.** With no key, the payment's memo cannot be read, so [the fix of bug 2821](2821-a-lost-key-leaves-a-bill-unpaid.md) looks for the bill that had accepted it. That search read each row's value, which is withheld after a revocation, and so never found one.

**Why the test had passed.** Its ledger was to drop the wallet's writes once it had shown the execution. But it looked for that among the whole escrows, and executions are sent in brief. So the old wallet usually counted the payment before it was lost.

**The fix.** The search reads the stated value, as loading the bill does. The test's ledger now drops writes from the claim on, and the wallet is lost only once one has been dropped. Without the fix, it then fails.
