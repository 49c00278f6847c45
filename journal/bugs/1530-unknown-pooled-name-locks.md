# 1530. A payment to an unknown pooled name locks money, and is then refunded

- State: open
- Class: E
- Takes: a mistyped account at a bank that has its own core
- Found by: a tester
- Tests: `TestAPaymentToAnUnknownPooledNameLocksNothing`

**Cause.** The ledger takes every name with the prefix, and the core is asked only when the escrow has arrived. The sender is told `unknown_account`, and loses nothing.

**A way to fix it.** Answer an invitation to a pooled name only after a `look_up`.
