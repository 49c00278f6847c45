# 2932. After a restore, a wallet of the release before tells a paid order with a firm quote `key_reused`

- State: fixed
- Class: B
- Takes: a restore while only one of a wallet's two nodes is upgraded, and a repeat at the other
- Found by: an independent trial
- Tests: `TestACallerOfAnEarlierReleaseIsRefusedAndNamed`, `TestAnAnswererOfAnEarlierReleaseIsNamed`, `TestAnUpgradeOfARunningNetworkLosesNothing`

**How it shows.** An upgraded node pays an order that names a firm quote. A restore loses it, and reconciling puts it back. A node of 4ac16274 answers the very same order with 409 `key_reused`, which invites a second payment. Without the restore, or at an upgraded node, the answer is `paid`.

**Cause.** Since [2812](2812-a-partner-cannot-read-a-firm-quote.md) a stub has the quote's ID without its pledges, and so has the note that is made from it. The release before compares that with the client's whole ID.

**The fix.** The links' version is `relay/4`. A node of an earlier release cannot link with the ledger that has the payment, so it never becomes the active one, and answers no order.

**Cost.** [The upgrade stops the network](../one-version.md).
