# 485. A ledger's outage is blamed on a connector, or is told to the sender as if the receiver had not signed

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a tester of the fixes
- Tests: `TestStories`

**How it showed.** A universal payment's receiver was paid while a ledger's only replica was down, until after the escrow there had expired. If that was a ledger on the way, the sender got `deadline_passed`, as for a receiver that never signed, and might pay again. If it was the sender's own, the wallet named and avoided an honest connector. That came with the fix of [bug 369](369-paid-receiver-said-not-to-have-signed.md).

**Cause.** The wallet kept nothing of the receiver's being paid unless it found a culprit. And it took any refund of the escrow before an executed one for the connector's fault.

**The fix.** An order whose receiver is seen to be paid ends as `stalled`, with no name if there is nobody to blame. A ledger refunds an escrow as it expires, so a late refund shows that the ledger was down, and the connector is not blamed.

**What it costs.** `stalled` can now come without `by`. A connector that was down together with its ledger goes unblamed. The ledgers show no outage that ends by the expiry, nor one of the outgoing ledger, so a connector that misses its claim through those can still be named.

**The tests.** The stories `own-ledger-down` and `middle-ledger-down` in `lab/sim/testdata/losses.txt` gave those wrong answers without the fix. On real processes both cases now end as `stalled` with no name, and a killed connector is still named, in one run each.

**What was left.** See [bug 512](512-outage-until-the-expiry.md).

**What was left.** See [bug 520](520-paid-receivers-ledger-down.md).
