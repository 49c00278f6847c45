# 705. After a restore, a repeated order hides a connector's loss

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the connector
- Tests: `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`

**How it showed.** A restore lost a held atomic escrow that had been forwarded. The customer repeated the order, which got the same ID and was refunded. The first offer was then accepted.
The connector was out 50,000, logged nothing, and counted it as received, in 3 runs of 3 on real processes. By reading we found a sibling: the lost escrow had executed, and the outgoing one had yet to.

**Cause.** The end of an incoming escrow was matched to a forward or a debt by the ID alone. And a forward whose escrow had settled was not doubted.

**The fix.** What is unshown takes no state from an escrow with other terms. The ledger is [asked about](658-false-write-offs.md) every unshown forward, settled or not.

**What it costs.** Nothing more.

**The tests.** Both fail without the fix. The case that first showed it was rerun once, and the loss was logged.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
