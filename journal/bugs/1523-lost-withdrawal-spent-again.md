# 1523. After a restore, a customer can spend a lost withdrawal before the provider can repeat it

- State: fixed
- Class: A
- Takes: a withdrawal in a restore's lost window
- Found by: a tester
- Tests: `TestALostWithdrawalIsMadeAgainBeforeItsMoneyCanBeSpent`

**Cause.** The halt refused withdrawals, so the guide had the provider lift it first and repeat them afterwards. Meanwhile the customer had both the cash and the balance.

**The fix.** A withdrawal that is marked `paid_out` passes the halt, and the guide confirms last. A provider without `freezes`, whose very first deed was lost, has no halt: its withdrawals are then gone as any transfer of the window is.
