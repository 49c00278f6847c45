# 7062. After a restore, a new payout fails because a lost one has taken its money

- State: fixed
- Class: B
- Takes: a restore, and a new payout before the lost ones are repeated
- Found by: an independent trial
- Tests: `TestANewPayoutWaitsForTheMoneyThatALostOneHasTaken`

**How it showed.** A restored ledger gave a new payout's money to a lost one of 50,000. The new one ended for good as `insufficient_funds`, though the connector had eight times its cost. This is what [5220](5220-one-payout-spends-anothers-money.md) had left.

**Cause.** The desk ordered as soon as it had brought the money. The ledger puts back a lost payment as soon as its payer has enough.

**The fix.** On a ledger that was restored, the desk orders only if the treasury account still has the payout's limit. Otherwise it answers `unavailable`, says how much is lacking, and pauses the sweeps. A repeat of the lost payout then brings that one's own money, and the new one is paid at its next repeat.
We turned down bringing the difference at once. A provider can report any balance and make up a lost payment, so that would bring back [5190](5190-a-provider-has-the-desk-bring-all-its-money.md).

**Cost.** The new payout waits until the lost one is repeated, or its operator transfers the difference. Each payout from a restored ledger makes one more call.
A lost payment that reaches the ledger between that call and the lock can still take the money. We have not seen that.

**Why it was missed.** The simulator and `lab/check` have no desk, and `lab/life` takes any unpaid end for an honest one. The audit's sums were right.
