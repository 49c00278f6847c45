# 2485. During an upgrade, the new `relay pay` calls a paid order's repeat `key_reused`

- State: fixed
- Class: B
- Takes: the new command, and a wallet that has not been upgraded
- Found by: an independent trial
- Tests: `TestAWalletThatLacksACallDoesNotMakeAKeyFree`

**Cause.** The fix of [bug 2343](2343-pay-send-takes-another-order.md) brought it, and it was never released. A wallet answers `not_found` for a call that it lacks, and the command took that for a free key.

**The fix.** Only a read of the payment says that a key is free. If there is one and the wallet does not compare it, the command gives its state and `unavailable`. A repeat costs one more read.
