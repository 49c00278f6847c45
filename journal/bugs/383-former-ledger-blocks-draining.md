# 383. A connector never drains once a ledger on which it used to trade has left

- State: fixed
- Class: D
- Takes: an operator's act
- Found by: a tester of the operator's tools
- Tests: `TestAConnectorDrainsAfterAFormerLedgerHasLeft`, `TestALedgerThatHasLeftDoesNotKeepUsFromDraining`

**How it showed.** A connector gave up its pair. The ledger was later stopped and removed from the directory, and the connector was restarted. `relay admin drained` then never succeeded.

**Cause.** The connector's disk names every ledger that it ever used, and it waited for each to show its escrows and answer its requests. Payments that waited for such a ledger also counted for ever, and kept their pair from being removed.

**The fix.** It does not wait for a ledger that has left the directory. A payment that waits for one counts only while its incoming escrow is held on a ledger that has not. Nothing is forgotten, so all counts again if the ledger is admitted again.

**What it costs.** A connector can drain while a ledger is expelled by mistake, and leave money there. A ledger that is gone and still listed cannot be told from one that is down, so it is waited for. The guide now says how to give that up.

**The tests.** The first is the case that first showed it, on real processes. The second has payments under way. Both failed without the fix, and pass with it.
