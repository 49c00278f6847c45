# 600. A restarted wallet that says it is ready lists only some of its open offers

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestARestartedWalletListsAllItsOffersOrWaits`, `TestAWalletIsUnreadyUntilItHasReadItsOlderOffers`, `TestTheListIsWholeOnlyWithEveryOfferThatWasShownBefore`, `TestAStrangerCannotKeepTheListFromBeingWhole`

**How it showed.** 7,000 offers were waiting. After a restart, and a 200 from `/readyz`, `GET /v1/offers` listed 2,802 of them, in 10 runs of 10. `relay accept` and `relay decline` look an offer up in that list.

**Cause.** A wallet serves once its stream is live. The escrows that pay it follow in windows, and each is listed only after its record and its receiver's choice have been read. An offer whose hops lock in parallel also waited for a timer to have its consents verified, and no timer came after its deadline.

**The fix.** The list waits, and `/readyz` says 503, until every escrow that was held at the start has been through those steps (`receive/relisting.go`). Consents are verified as soon as the last escrow has been seen. An offer whose consents the ledger lacks was never shown, so it is not waited for, and no stranger can hold the list up for good. Streams, webhooks and Open Payments are told of each offer as it is listed, and an answer to an offer that has not been read was `unavailable` already.

**What it costs.** After a restart, the list and `/readyz` wait for all the held escrows, dust to other customers included. A customer's own list no longer does: see [bug 617](617-dust-holds-everybodys-list.md). Every other call is served as soon as before.

**The tests.** The first two fail without the fix. The others test the new mechanism, with offers that lock in parallel. On real processes all 7,000 were listed at once, in 10 restarts of 10.
