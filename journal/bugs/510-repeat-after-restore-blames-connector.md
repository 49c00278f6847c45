# 510. A universal order that is repeated after a restore, while its old offer is open, is blamed on the honest connector

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestAConnectorIsNotBlamedForAnOrderThatIsRepeatedAfterARestore`, `TestALedgerIsMadeToWitnessASlotThatALostPaymentHolds`, `TestAProbeShowsThatASlotIsFilledOnceItsPayerHasFoundItSo`, `TestAMissingHopIsBlamedOnlyIfItsLedgersShowThatItCouldHaveBeenMade`

**How it showed.** The sender's ledger is restored while an offer waits for its receiver. The customer repeats the order, with a new deadline. It ends as `stalled` by the connector, which the wallet avoids. It was first seen on real processes. A repeat with the very same deadline did not show it.

**Promise broken.** A wallet blames no connector that is not at fault.

**Cause.** The repeat has the lost escrow's ID, so the connector's onward slot still holds the old offer, as in [bug 380](380-repeated-order-after-restore.md). The connector can neither fill that slot nor hand back while it is open. A probe names the new payment, so the wallet sees only a missing hop.

**The fix.** A `Sighting` says when the slot was `filled`. If that was before the incoming ledger's [present service](512-outage-until-the-expiry.md) began, the connector could not have made the hop, and the attempt fails as `key_reused` by the next ledger.
A connector that fills its own slot with junk does so later, and is still named. The same holds if the old offer has ended, when the connector hands the repeat back.

A ledger tells `filled` only once the connector's own `Prepare` or `Void` has met the slot, or any member could test guesses at a sender's keys. So a connector that sees another payment held in its slot sends a `Void`, which changes nothing.

**What it costs.** It needs both ledgers, the connector and the sender's wallet upgraded. Routes avoid the hop for a few seconds, as for a ledger's `over_limit`. The repeat's money still stays locked until the old offer ends or its own escrow expires.

**The tests.** Each fails without the fix. On real processes, with and without a restart of the connector, the repeat ended as `stalled` by the connector before the fix, and as `key_reused` with nobody blamed after it, in one run each.
