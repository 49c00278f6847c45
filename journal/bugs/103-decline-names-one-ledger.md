# 103. A hostile wallet keeps a quarter of a connector's money locked while locking almost none of its own

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAWalletThatHasItsMoneyBackKeepsNoneOfAConnectorsLocked`, `TestTheOutgoingLedgerIsPromptedOnlyIfItMayHaveMissedAnAbort`, `TestAConnectorsVoidOfAHeldEscrowRaisesAQuestion`

**How it showed.** A wallet paid through a connector, with its own key as the receiver's. Once the connector had forwarded, it declined, and named only its own ledger. Its money came back at once, and the connector's stayed locked until the deadline. It repeated that with the same money until the corridor's limit stopped it. Nothing was lost.

**Cause.** Notaries push a verdict only to the ledgers that the signer names. The outgoing ledger asked only at the deadline. The connector saw its incoming escrow refunded, and did nothing.

**The fix.** If the outgoing escrow is still held 250 ms after the incoming one was refunded, the connector tries to void that slot (`connector/aborted.go`). A leader that finds an atomic escrow there asks the committee about it, at most twice for each escrow. The next connector then does the same.
A sweep of all held escrows every 10 s would have left a wallet those 10 s for nothing, and cost a question for every payment that waits.

**What it costs.** One command and one question, when a ledger is that late with an abort. No format changes, and an older ledger only answers the void. A wallet can still keep a connector's money for 250 ms a hop after it has its own back, or until the deadline if the connector was down when it declined.

**The tests.** Without the fix, 2,565 of the connector's 10,000 were locked five minutes after the last abort, and none of the wallet's. With it nothing is. That test is the case that first showed it, in the simulator.
