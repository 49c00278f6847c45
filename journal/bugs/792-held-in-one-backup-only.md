# 792. If a restore loses a payout whose incoming escrow survives, the connector keeps the money and logs nothing

- State: open
- Class: A
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAPayoutThatARestoreHasLostIsMadeAgainIfWeArePaidForIt`

**How it shows.** An escrow is held in the backup of the sender's ledger, and the receiver's backup is from before the onward one. The receiver accepts, and both ledgers are restored.
The old verdict executes the sender's escrow, and the sender may first be told `paid` only then. The receiver has nothing, and the connector keeps the money without a line in its log.
It showed on real processes, in this release and the last. In one set-up it happened to three orders of 18, one of them universal.

**Promises broken.** P1, P6 and P17.

**Cause.** A connector makes a lost payout again only while the incoming escrow is held. Once that has executed, it forgets the forward.

**Why it is open.** No fix has been built. It does not follow from those of bugs [790](790-slot-voided-after-a-restore.md) and [791](791-repeat-settled-by-a-lost-verdict.md), since no order is repeated.
A connector that paid again at once would lose the money if the incoming ledger were restored next, from before the escrow. After the deadline a ledger refuses the escrow, and of a completed payment the connector no longer has the letter.

**A way to fix it.** Before the deadline, a connector that still has the forward could pay again once the incoming ledger confirms the execution. Otherwise it could check its payouts after a setback of the outgoing ledger, and log those that are gone, so that its operator can pay them by hand.
