# 811. A ledger that hears but is not heard shows no break, so an honest connector is named

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a tester of the clients
- Tests: `TestALedgerThatHearsButIsNotHeardShowsABreak`

**How it showed.** All that the middle ledger of a route sends is held for 7 s, while it still receives. After 12 such cuts of 15, orders ended as `stalled` by the second connector, which could not have seen its incoming escrow.

**Promise broken.** P33, and protocol.md: a time in which the leader can reach nobody is a break.

**Cause.** The leader took any word from a member as a sign that it was in touch. While requests kept coming it sent no echo, and missed no answer.

**The fix.** Only an answer counts: that to an `Echo` or a `Taken`, or the first word since the term began or a caller's link ended.
One answer from the wallet or any connector is still enough, so connectors cannot make up a break while the wallet is up.

**What it costs.** A busy leader now sends the few echoes a second that an idle one did. No format changes.
If the wallet and the connectors are all too slow to answer within the limit, that is now a break even while their requests arrive. A connector that stalls then is avoided, and not named.

**The test.** It fails without the fix. On real processes ten cuts convicted nobody, five at 100 ms and five at no distance. The orders that they held up ended as `ledger_slow` by that ledger.
