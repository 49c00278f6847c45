# 1527. An escrow that is already held can arrive in a closed account

- State: fixed
- Class: E
- Takes: closing an account while a payment to it is under way
- Found by: a tester
- Tests: `TestNoMoneyArrivesInAClosedAccount`

**Cause.** The book does not count the escrows that are held for an account, and a verdict cannot be refused. The money is listed and exported, and reopening the account frees it.

**The fix.** A closing is refused as `not_empty` while a held escrow pays the account. The book counts those by payee only from a closing until the next checkpoint, so other payments pay nothing for it.
