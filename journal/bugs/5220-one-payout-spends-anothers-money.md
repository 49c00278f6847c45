# 5220. One payout spends another's money

- State: fixed
- Class: B
- Takes: a takeover, or a caller that hangs up, while a payout waits for its route
- Found by: an independent trial (G22)
- Tests: `TestAPayoutLeavesAnothersMoney`

**How it showed.** A payout waited for its receiver's wallet, and the standby took over. The next payout brought nothing and spent the first one's money. That ended for good as `insufficient_funds`, though the connector had nine times its cost.

**Cause.** The desk counted all that the treasury account had free as the new payout's. Its turn lasted only as long as the call.

**The fix.** Each payout [brings its own limit](5190-a-provider-has-the-desk-bring-all-its-money.md), whatever the account has. We turned down holding the turn until the payment ends: a takeover forgets it, and one dead wallet would stop every payout.

**Cost.** A payout cannot use money that has just been paid in, until the sweep has brought that home.

**Why it was missed.** The simulator and `lab/check` have no desk, and `lab/life` takes any unpaid end for an honest one. The audit's sums were right.
