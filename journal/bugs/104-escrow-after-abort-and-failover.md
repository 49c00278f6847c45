# 104. After a change of leader, a connector's escrow stays locked until the deadline though its payment is aborted

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnEscrowThatFollowsItsAbortIsRefundedThoughItsLedgerHasANewLeader`, `TestTheOutgoingLedgerIsPromptedOnlyIfItMayHaveMissedAnAbort`

**How it showed.** A connector was paused, and the sender withdrew. The next ledger heard of the abort while it held nothing, and then changed its leader. The connector resumed and forwarded. Its escrow stayed locked until the deadline, here nine minutes and usually 30 s. Nothing was lost.

**Cause.** Verdicts that matched nothing are only in the leader's memory, and a new leader's one sweep covers only the escrows that it held when it took over. So nothing asked about a later escrow before its deadline.

**The fix.** It is that of [bug 103](103-decline-names-one-ledger.md): the connector sees its incoming escrow refunded, and has the outgoing ledger ask. If it locked early there may be no incoming escrow, so it does the same when none has come after 2 s. Neither rests on what a leader remembers.
To ask about every escrow that is 10 s old would let dust cause questions beyond its payer's share.

**What it costs.** One command and one question for each early escrow that stays unbacked for 2 s. A connector that dies between its forward and its void leaves that escrow until the deadline.

**The tests.** Without the fix, 101 of the connector's was still locked five minutes after the abort. With it nothing is. That test is the case that first showed it, in the simulator.
