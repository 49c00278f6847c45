# 656. A ledger that is read again may find its room used up, and then misses claims

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAClaimIsMadeAgainThoughTheFirstReadingFilledItsRoom`, `TestAConnectorWithoutItsDiskListsAndReportsWhatARestoreTakesBack`, `TestRestoreSeeds`, `TestLedgersReconcileUnderLoad`

**How it showed.** By reading, and then in a unit test. Once the memory for older escrows was used up, an escrow that a restore had put back was not claimed again. Each setback also began another search of the history for losses, beside any that was running.

**Cause.** That memory was taken for good, by every reading. An escrow that finds no room is claimed from the other ledgers' history, but that was read only from the connector's start backwards.

**The fix.** By [the rule of bug 650](650-standby-remembers-a-lost-escrow.md), a setback renews the room, and has the history read from the present. The room is not renewed while more than 4,096 requests wait for ledgers, or a liar could pile up work without bound.
The history is searched for losses once in a run. After a setback the stream tells of any escrow that has expired.

**What it costs.** A ledger that lies can have the other ledgers' history read again every 30 s, a page at a time and in turn with other readers.

**The tests.** Both fail without the fix. It was not run on real processes.

**Since then,** [reconciling](../reconciling.md) has replaced this fix, and its tests.
