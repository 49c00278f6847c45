# 6330. A freeze in the middle of a payout holds its money in the treasury account

- State: limit
- Class: E
- Family: tools
- Takes: a provider's freeze between the desk's check and the payment's lock
- Found by: an independent trial (K33)
- Tests: `TestAFreezeInMidCallHoldsOnePayoutsMoneyUntilItIsLifted`
- Checked by: a review, which found that any way to free the money would break promise 13

**How it shows.** The desk finds the treasury account active, and brings a payout's money. The provider then freezes the account. The money stays there until the freeze is lifted, and the warning `treasury` says so. [3972](3972-a-payout-strands-money-in-a-frozen-treasury-account.md) left this over.

**Why it is a limit.** A freeze promises that no money leaves the account, and the provider may order one at any instant. Bringing and locking in one ledger command would not end it: a payment that is refunded after a freeze leaves the same money there. Letting the sweep through would let a connector empty an account that its provider has frozen.

**What holds.** It is at most the limits of the payouts that were under way. Neither a repeat nor a new payout brings more, and the next sweep after the freeze brings it home.
