# 3665. A wallet crashes if it starts after a restore, and finds a refund before its stream has begun

- State: fixed
- Class: D
- Takes: a wallet that was down through a restore, rows that are slow to load, and a refunded order
- Found by: an independent trial
- Tests: `TestAWalletThatStartsIntoANewEraReadsNoRefundBeforeItsStreamBegins`

**How it showed.** An operator dismissed what was in doubt at the first instant that its ledger allowed, while the wallet was starting. The wallet died of a nil pointer, in 2 runs of 4.

**Cause.** A wallet begins its stream up to 250 ms late, so that its rows go first. But it knew the old era from its `heads`, and so swept the history as soon as it heard of the new one. It then announced a refund with the cursor of a stream that it did not have.

**The fix.** A new era starts a sweep only in a wallet that has caught up. One that has not sweeps when it does.
