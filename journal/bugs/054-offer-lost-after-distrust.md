# 54. A waiting offer is lost if its wallet stops trusting a notary and then restarts, and the money stays locked

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOfferOutlastsAChangeOfTrustAndARestart`, `TestOnlyAMarkedEscrowIsTakenUnderADistrustedCommittee`

**Seen at ccfae1d** (real processes): "accepting the offer, over 9 minutes before its deadline: not_found … The payment is pending, and the sender has 101 locked"; 3 of 3 runs failed; 25 s. Either event alone passes.

**How it showed.** An atomic offer waits for its customer. The operator removes one of its committee from the wallet's trust, as the guide says. The wallet restarts. The offer is gone, and nobody declines it, so every hop stays locked.

**Promise broken.** guides/ledger.md, Stop trusting one: "Payments under way keep their committee."

**Cause.** A restarted wallet reads its held escrows as new. `judge` (receive.go) calls `market.Check` with today's trust, and then `handBack`, which does nothing in atomic mode. This is a sibling of bug 53, whose fix does not reach it.

**The fix.** When a running wallet stops trusting the committee of an open offer, it leaves a mark for that escrow on its ledger: a voided slot of the receiver's account. So it does for an escrow that comes while it still honours its former trust.
After a restart it takes an older escrow under a committee that it does not trust only if that has a mark, and sends the answer to the committee that the ledger has recorded.
That covers the guide's procedure, which reloads the wallet. A wallet that first reads its new trust as it starts has left no marks: that was [bug 256](256-restart-with-less-trust.md), whose fix replaced the marks with a record of every offer. Marks are still read, and no longer written.

**What it costs.** One write for each open offer whose committee loses trust, and one read after a restart for each held escrow under an untrusted committee. Nothing otherwise.

**The tests.** Both fail without the fix, and pass with it; the first, on real processes, was run once each way. Its body is now shared with the test of bug 256, and its three cases are unchanged. The second also shows that an escrow with no mark is not signed for.
