# 2317. A connector goes on paying out while its claims hang, and loses up to 86% of an account that is capped at 50%

- State: fixed
- Class: A
- Takes: one one-way cut
- Found by: an independent trial
- Tests: `TestAPayoutCountsAgainstTheCapUntilItsClaimIsPaid`, `TestAConnectorStopsPayingOutWhileAClaimHangs`

**How it showed.** This is finding F17. Packets from a connector to the ledger that pays it were dropped, one way. It still heard of new escrows there, paid each out, and lost 51 to 86% of an account whose `universal_percent` was 50.

**Cause.** A payment left the cap when its payout executed, which is when it is most at risk. And a claim was timed only by its answer, so one that had none paused nothing.

**The fix.** The money counts until its claim is answered. While a claim has waited for over half of its gap, the connector pays out nothing more in universal mode for that ledger, even if it had agreed to.
The same cut now costs 47% of the account, and 33% where the line stalls instead. Each was one run, with payments that were paid out before half a gap had passed.

A claim's money also stops counting once its escrow has expired, since nothing can change its end then. Otherwise a ledger that is gone would use up the cap of every other pair for good. That ledger stays paused.

**Not chosen.** Having the ledger's client count such claims in `Slow`. It cannot tell them from those that another ledger makes up, and it would have stopped atomic payments too.

**Cost.** A universal payment holds its part of the cap for one more commit. The budgets of `lab/cost` hold.
