# 7061. A payout of nearly all a connector's money is not put back

- State: fixed
- Class: E
- Takes: a restore, after a payout of over 91% of the account
- Found by: an independent trial
- Tests: `TestAPayoutOfNearlyAllTheMoneyIsPutBack`, `TestNoMixOfAnswersGivesAProviderMoreThanTheLimits`

**How it showed.** A payout with no limit cost 938,400 of 1,000,000. After a restore each repeat was `unavailable`, and the rival that had carried it stayed unpaid.

**Cause.** The fix of [5190](5190-a-provider-has-the-desk-bring-all-its-money.md) brought all that a payout allows in one transfer, or nothing. That was a tenth more than its worth, which the connector did not have.

**The fix.** A payout's money comes in numbered parts, which add up to no more than its limit. For a key that may be lost, the desk brings as much of that as it can spare, and a repeat brings more.
We turned down one smaller transfer, since a first try at a poor moment would then fix the sum for good. Today's quote is no guide either, as [5210](5210-the-desk-refuses-a-key-that-has-paid.md) showed.

**Cost.** A repeat that has no order yet reads the ledger once or twice more. While a restored ledger cannot tell a key, a payout whose limit is above the connector's balance brings all that it has free. That comes back once the key is answered, or a minute after its last repeat.
