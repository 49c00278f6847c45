# 5190. A provider has the desk bring it all the connector's money

- State: fixed
- Class: A
- Takes: a provider that lies
- Found by: an independent trial (G19)
- Tests: `TestAProvidersNumbersDoNotDecideWhatIsBrought`, `TestRepeatsGiveAProviderNoMoreThanTheLimits`, `TestAPayoutWhoseMoneyWasSweptBackBringsItAgain`

**How it showed.** A provider reported a balance of -990,000. For a payout that was capped at 1,100, the desk moved 991,100 to the treasury account, and the provider spent it. A false quote did the same to a payout with no cap.
We then found a third way. A provider that keeps the money and does not take the order is given it again at each repeat: four repeats lost 4,400.

**Cause.** The desk remembered nothing, and brought the difference between two of the provider's numbers.

**The fix.** It brings exactly the limit, under a key that is made from the payout's key, its limit and the ledger's era. That transfer is the payout's record.
If a sweep took the money back before the order was made, a repeat claims it from that sweep, which it finds in its own account's history. The claims on a sweep have numbered keys and add up to no more than it, so two payouts cannot both count one sweep.
A payout with no limit may cost at most a tenth more than it is worth at the connector's own price. The same four repeats now lose 1,100.

| Turned down | Why |
|---|---|
| Require a limit. | It breaks the guide's own example, and the connector has a price of its own for nearly every rebalancing. |
| Never bring twice. | A kill between the transfer and the order would end the key as `insufficient_funds`. |
| Bring again after any later sweep. | With two payouts being repeated, one sweep would pay for both. |
| Add up the flows since the first transfer. | It must read up to the present, and a busy connector's history is long. |

**Cost.** One more read of the ledger for each payout. A payout with no limit is refused if its quote is over a tenth above the connector's own price, or if there is no such price and the assets differ.
A provider can still take the limit itself, and the limit once more after each restore.

**Why it was missed.** The simulator has no desk. The providers of `lab/life` and `lab/check` fail but never lie, and the audit sees only well-formed transfers.
