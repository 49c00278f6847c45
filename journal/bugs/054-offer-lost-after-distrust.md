# 54. A waiting offer is lost if its wallet stops trusting a notary and then restarts, and the money stays locked

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAnOfferOutlastsAChangeOfTrustAndARestart`

**Seen at ccfae1d** (real processes): "accepting the offer, over 9 minutes before its deadline: not_found … The payment is pending, and the sender has 101 locked"; 3 of 3 runs failed; 25 s. Either event alone passes.

**How it shows.** An atomic offer waits for its customer. The operator removes one of its committee from the wallet's trust, as the guide says. The wallet restarts. The offer is gone, and nobody declines it, so every hop stays locked.

**Promise broken.** guides/ledger.md, Stop trusting one: "Payments under way keep their committee."

**Cause.** A restarted wallet reads its held escrows as new. `judge` (receive.go) calls `market.Check` with today's trust, and then `handBack`, which does nothing in atomic mode. This is a sibling of bug 53, whose fix does not reach it.

**A way to fix it.** Record on the ledger that an offer was made, as `Offered` does for consents, and do not judge such an escrow again. Do not simply skip the check for old escrows: one may have come under a false committee while the wallet was down. `sendBatch` needs the charter too, from `Recorded`. Not tried. In the same way a restart hands back a universal offer once the ledger has published longer bounds (seen by hand); its sender may then try again.
