# 2301. A waiting order of a closed account's last holder is paid with the next holder's money

- State: fixed
- Class: A
- Takes: a receiver's wallet that is down
- Found by: an independent trial
- Tests: `TestAnAccountWithAWaitingOrderDoesNotChangeHands`, `TestACallOfTheLastHolderThatIsSlowToArriveSpendsNothing`

**How it showed.** This is finding F1. An order waited for its receiver's wallet. Its account was emptied, closed, reopened and given a deposit, and the order was then paid with the new holder's money.

**Cause.** The ledger refuses to close an account that has escrows. An order that has not locked is known only to the wallet, which did not look.

**The fix.** A closing and a reopening are both refused as `not_empty` while the account has an order, or an Open Payments payment, that has not ended. A reopening ends the tokens before it looks. A call whose token passed earlier is checked again once its body has come, and as its order is taken. See [the design](../account-holders.md).

**Cost.** A closing can be refused until an order's deadline, which is an hour at most. After a start, it waits for the wallet's sweep of refunds.
