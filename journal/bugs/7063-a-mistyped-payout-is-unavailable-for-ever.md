# 7063. A mistyped payout is `unavailable` for ever

- State: fixed
- Class: E
- Takes: a first try while a restored ledger waits for a connector
- Found by: an independent trial
- Tests: `TestMoneyThatWasBroughtOnlyForARestoreLeavesNoDoubt`

**How it showed.** A payout to an account that does not exist was first tried while its ledger was reconciling. No order was ever made, but no repeat got the refusal.

**Cause.** The fix of [5210](5210-the-desk-refuses-a-key-that-has-paid.md) took any money that was brought for a key as a sign that an order may be on its way. Money is also brought for a key that a restored ledger cannot tell, and no order follows that.

**The fix.** Such a transfer says so in its reference, and leaves no doubt. An order that spends that money first voids a slot of the connector's own, so that later tries know of it.
We turned down quoting before the money is brought, since a lost payment must be put back even if its receiver has closed since. A separate sum for the order would have doubled the risk.

**Cost.** One more command, for a payout that was first tried at such a time. A payout whose order may have been sent is still `unavailable` for as long as its quote is refused.
