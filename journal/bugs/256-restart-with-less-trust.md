# 256. A waiting offer is lost if its wallet is restarted with less trust, and was not reloaded first

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: a developer of the wallet
- Tests: `TestAnOfferOutlastsARestartWithLessTrust`

**How it shows.** An atomic offer waits for its customer. The operator removes one of its committee from the wallet's trust, and restarts the wallet where the guide says to reload it. The offer is gone, an accept gets `not_found`, and every hop stays locked until the deadline. A crash between the reload and the commit of its marks should do the same. Seen on real processes, in 1 run of 1.

**Promise broken.** guides/ledger.md: "Payments under way keep their committee."

**Cause.** This is what remains of [bug 54](054-offer-lost-after-distrust.md). Its fix marks offers on the ledger when a running wallet's trust changes. Without a mark, a wallet cannot tell its own offer from an escrow that came under a false committee while it was down.
Bug 54's page also reports, without a test, that a restart hands back a universal offer once the ledger has published longer bounds. That has the same cause, and is not fixed either.

**A way to fix it.** Record every offer that waits for a customer on the ledger before showing it, as `Offered` does for those with consents, and do not judge such an escrow again. That changes a rule of the ledger, so its replicas must agree on when it starts, and adds a commit to each such offer. Not tried.
