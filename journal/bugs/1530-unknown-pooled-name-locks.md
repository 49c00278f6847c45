# 1530. A payment to an unknown pooled name locks money, and is then refunded

- State: fixed
- Class: E
- Takes: a mistyped account at a bank that has its own core
- Found by: a tester
- Tests: `TestAPaymentToAnUnknownPooledNameLocksNothing`

**Cause.** The ledger takes every name with the prefix, and the core is asked only when the escrow has arrived. The sender is told `unknown_account`, and loses nothing.

**The fix.** A wallet with a core says `invite` in its listing. Senders then send it a `Confirm` before the order joins their queue, which it answers after a `look_up`.
