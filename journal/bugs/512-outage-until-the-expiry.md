# 512. A connector that misses its claim because a ledger is down until about the expiry is blamed for it

- State: open
- Class: B
- Takes: a rare fault
- Found by: a review of the known gaps
- Tests: `TestAConnectorIsNotBlamedForAnOutageThatEndsAtTheExpiry`

**How it shows.** A universal payment's receiver is paid. Either of the connector's ledgers is down until 200 ms after the sender's escrow expires, so it cannot claim. The order ends as `stalled` by that connector, which has also lost the money. If the ledger is back 100 ms before the expiry, the claim succeeds.

**Promise broken.** A wallet blames no connector that is not at fault.

**Cause.** The only sign of an outage that the fix of [bug 485](485-paid-receiver-and-a-silent-ledger.md) knows is a late refund. This refund is within the leeway, or is on a ledger that was never down.

**A way to fix it.** No fix has been tried. A `Sighting` could say since when its ledger has been serving without a break, and the wallet blame nobody if that is after the execution.
