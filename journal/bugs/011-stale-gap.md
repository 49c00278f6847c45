# 11. A connector forwards under a gap that it knows is too short, if it was proposed before a bound grew

- State: fixed
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAConnectorLocksNothingUnderAGapThatItKnowsToBeTooShort`

**How it showed.** A ledger published a longer bound on commits, and used it minutes later. A wallet had a proposal open at the change, and funded it under the old gap. The connector forwarded, claimed late, and lost 10,000.

**Cause.** An escrow was judged by the pair that its proposal had agreed, and the pair holds the gap as well as the price.

**The fix.** `judge` computes the gap from the ledgers' present bounds every time. A proposal fixes only the price.

No connector can lengthen an escrow that is already held. So promise 2 now says which bounds count, and the guide to changing an entry tells a ledger to keep to its old bounds until the escrows from before have expired. Nothing enforces that: a ledger that slows down sooner has broken the bounds under which the money was locked.

**What it costs.** A payment that was agreed in the 2 s before a bound or `downtime` grew is refused as `too_little_time`.

**The tests.** The test is the case that first showed it. It failed without the fix, and passes with it.
