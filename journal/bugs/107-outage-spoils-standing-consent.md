# 107. A three-hour outage of a committee costs an honest corridor its standing consent for days

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAMerchantIsPayableInASiegeTwoDaysAfterAnOutage`, `TestAnOutageIsHeldAgainstNoParty`, `TestAnOutageEmptiesNoAllowance`, `TestAWalletMayLockEarlyAfterItsCommitteesOutage`

**How it showed.** One prompt payment, of a quarter of a connector's account, was under way when its committee lost its quorum for three hours. Two days after all was well, that merchant still could not be paid during a siege.

**Cause.** A corridor's bucket drained for as long as the money was held, and refills at 1% of the account a second. Here that took 25 times the outage. The allowance for locking early, and a receiver's credit, were charged in the same way.

**The fix.** All three stop at the payment's deadline, or in universal mode at our escrow's expiry. No wallet or customer can keep the money beyond that, so no abuse becomes cheaper.

**What it costs.** Nothing that was measured. The time up to the deadline still counts, since a connector cannot tell who stalled a payment. By arithmetic, a quarter of an account that is held for 60 s takes 25 minutes to earn back.

**The tests.** Without the fix the prompt payment was refused as `over_limit`, two days after the outage. With it the merchant is paid. The first test is the case that first showed it, in the simulator. The others are for the siblings. The second and the last each failed with its part of the fix taken out.
