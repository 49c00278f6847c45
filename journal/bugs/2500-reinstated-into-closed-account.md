# 2500. After a restore, a payment is put back into a closed account, and its next holder gets the money

- State: fixed
- Class: A
- Takes: a restore that loses a reopening
- Found by: an independent trial
- Tests: `TestAHopIsNotPutBackIntoAClosedAccount`, `TestAnAccountThatOwesABreakCannotBeClosed`

**How it showed.** A payment was put back into an account that the backup had as closed, with no break. Whoever was next given that name had the money. Likewise an account could be closed while a break waited for its money, and its next holder's first deposit paid that.

**Cause.** `executeAgain` and `holdAgain` asked only whether the account existed. If the backup has it as closed, its reopening is lost, just as a lost opening is.

**The fix.** From format 4.2, such a hop is a `blocked` break until the account is reopened, and an account on which a break waits is `not_empty`.

**A test was changed.** `TestNoStandingKeepsALostPaymentFromBeingPutBack` wanted the money in the closed account. Its successor, whose name ends in `ForGood`, reopens the account, and wants the same balances.

**Cost.** The provider must repeat a lost reopening before that payment comes back.
