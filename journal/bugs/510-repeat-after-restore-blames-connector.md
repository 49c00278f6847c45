# 510. A universal order that is repeated after a restore, while its old offer is open, is blamed on the honest connector

- State: open
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAConnectorIsNotBlamedForAnOrderThatIsRepeatedAfterARestore`

**How it shows.** The sender's ledger is restored while an offer waits for its receiver. The customer repeats the order, with a new deadline. It ends as `stalled` by the connector, which the wallet avoids. It was first seen on real processes. A repeat with the very same deadline did not show it.

**Promise broken.** A wallet blames no connector that is not at fault.

**Cause.** The repeat has the lost escrow's ID, so the connector's onward slot still holds the old offer, as in [bug 380](380-repeated-order-after-restore.md). The connector can neither fill that slot nor hand back while it is open. A probe names the new payment, so the wallet sees only a missing hop.

**A way to fix it.** No fix has been tried. A `Sighting` could say that another payment holds the slot. The wallet must still blame a connector that filled its own slot with junk, so it should go by whether that escrow is older than its own.
