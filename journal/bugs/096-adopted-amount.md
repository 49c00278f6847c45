# 96. With three cents, a wallet can make a connector that has just restarted refuse everybody's payments

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestThreeCentsCannotShutARestartedConnector`

**How it showed.** A wallet had a connector lock three cents early. After a restart it paid in for the same slots, with letters that named 2^50. Other wallets' payments were refused until the cents came back.

**Cause.** The connector counted an adopted escrow at the amount in the letter, which it had never judged.

**The fix.** It keeps the amount, deadline, expiry, class and next hop of each outgoing escrow as the ledger shows them, and counts those. The operator's status shows the same.

**What it costs.** Some 50 bytes for each outgoing escrow.

**The tests.** The test is the case that first showed it. It failed without the fix, and passes with it.
