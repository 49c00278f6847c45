# 1527. An escrow that is already held can arrive in a closed account

- State: open
- Class: E
- Takes: closing an account while a payment to it is under way
- Found by: a tester
- Tests: `TestNoMoneyArrivesInAClosedAccount`

**Cause.** The book does not count the escrows that are held for an account, and a verdict cannot be refused. The money is listed and exported, and reopening the account frees it.

**A way to fix it.** Count incoming escrows beside the balance, and refuse to close as `not_empty`.
