# 3972. A payout strands money in a frozen treasury account

- State: fixed
- Class: E
- Takes: plain use
- Found by: an independent trial
- Tests: `TestNoMoneyIsBroughtToAFrozenTreasuryAccount`

**How it showed.** With its treasury account frozen by the provider, a connector's `relay desk pay` first moved the payment's whole cost there, and was then refused. The money could not be swept back until the freeze was lifted.

**Cause.** A quote does not look at the sender's standing.

**The fix.** The desk reads the standing before it moves anything. A freeze that comes between that and the order still holds one payment's money.
