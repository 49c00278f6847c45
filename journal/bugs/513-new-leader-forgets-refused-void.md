# 513. If a ledger's shortage of space ends and its leader changes before the wallet looks, an honest connector is blamed

- State: open
- Class: B
- Takes: a rare fault
- Found by: a review of the known gaps
- Tests: `TestANewLeaderShowsThatAConnectorHadNoSpaceToVoidItsSlot`

**How it shows.** A ledger refuses a connector both its escrow and the void of its slot, for want of space. Space comes back, and the leader dies. Five seconds later a probe shows neither refusal. The test stops there. The last row of `TestAConnectorIsNotBlamedForALedgerThatHasNoSpace` shows that a wallet blames a connector whose excuse the ledger does not back.

**Promise broken.** A wallet blames no connector that is not at fault.

**Cause.** The fix of [bug 441](441-short-disk-blames-connector.md) keeps refusals in the leader's memory alone. The connector tries the void once, and must hand nothing back without it.

**A way to fix it.** No fix has been tried. The connector could repeat the void until there is space, and the ledger show a missing hop as `unvoided` for a while after any replica was short.
