# 441. When a ledger is short of space, senders blame the honest connector

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the ledger
- Tests: `TestAConnectorIsNotBlamedForALedgerThatHasNoSpace`, `TestAProbeShowsThatAConnectorHadNoSpaceToVoidItsSlot`

**How it showed.** The fix of [bug 350](350-full-disk-strands-money.md) brought this. A universal payment's next ledger was short of space. The order ended as `stalled` by the connector, which the wallet then avoided. Under load with brief shortages, 290 of 6,742 orders ended so.

**Promises broken.** A wallet blames no connector that is not at fault, and a final answer is true.

**Cause.** A connector that cannot void its slot must hand nothing back. The wallet excused a connector whose escrow was refused only if it did hand back in time.

**The fix.** The ledger's leader remembers the voids that it refused a connector for want of space, and a `Sighting` shows that as `unvoided`. So does any missing hop while the ledger is short, since a new leader remembers nothing. The wallet keeps that for the attempt, blames nobody for the hop, and ends the order as `disk_full` by that ledger.
This also covers a connector that gave up for a reason of its own. The connector's word alone is not enough, or any could hold an escrow until its expiry unblamed.

**What it costs.** `Sighting` has one more field, which older nodes skip. A connector that stalls while its next ledger is short goes unblamed. A leader's memory is not replicated, as for `over_limit`: it is of no help if the leader changes and the shortage ends, both before the wallet first looks.

**The tests.** Both fail without the fix. The two cases that showed it were run again on real processes, with two replicas of three short, and end as `disk_full` with nobody blamed.

**What was left.** See [bug 513](513-new-leader-forgets-refused-void.md).
