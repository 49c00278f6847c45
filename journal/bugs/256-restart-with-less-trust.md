# 256. A waiting offer is lost if its wallet is restarted with less trust, and was not reloaded first

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestAnOfferOutlastsARestartWithLessTrust`, `TestAfterARestartOnlyARecordedOfferStandsDespiteAChange`

**How it showed.** An atomic offer waited for its customer. The operator removed one of its committee from the wallet's trust, and restarted the wallet without reloading it first. The offer was gone, an accept got `not_found`, and every hop stayed locked until the deadline.
In the same way, a restart handed back a universal offer once the ledger had published longer bounds.

**Promise broken.** guides/ledger.md: "Payments under way keep their committee."

**Cause.** The fix of [bug 54](054-offer-lost-after-distrust.md) marked offers on the ledger only when a running wallet's trust changed. Without a mark, a wallet could not tell its own offer from an escrow that came under a false committee while it was down.

**The fix.** Every offer is now recorded on the ledger before it is shown, and a recorded escrow is not judged again: see [bug 52](052-history-rewritten.md) and [bug 279](279-restart-after-a-stolen-key.md).
The marks are no longer written. They are still read, for the offers that wait across an upgrade.

**What it costs.** Nothing beyond those two fixes.

**The tests.** The first, on real processes, failed without the fix and passes with it. The second has the case of longer bounds.
Bug 54's `TestOnlyAMarkedEscrowIsTakenUnderADistrustedCommittee` was ported, since the wallet writes no marks. It now tries both a record and an earlier release's mark, and also an escrow with other terms.
