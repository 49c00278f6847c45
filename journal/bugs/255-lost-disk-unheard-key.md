# 255. A wallet that loses its disk drops the waiting offers whose sender's key it has yet to hear of

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAnOlderOfferWaitsForItsOriginsNewKey`

**How it showed.** 300 firms joined, and the sender's wallet changed its key. Two offers were waiting when both wallets were killed, and the receiver's came back with an empty disk. It heard of the key a moment later, but the offers were gone, and accepts got `not_found`. The universal one was handed back, and the atomic one stayed locked. That happened in 11 of 17 restarts, on real processes.

**Promise broken.** wallet.md: an offer "outlasts the wallet's disk".

**Cause.** The ledger's held escrows can come before the gossip that brings the directory up to date. `Receiver.Changed` took a letter that did not open as final.

**The fix.** A wallet keeps an escrow whose letter does not open, if it came before the wallet had seen all that were held (`receive/unread.go`). It tries again whenever the origin has a later entry. Meanwhile an answer to that payment is refused as `unavailable`.

**What it costs.** Such an escrow stays in memory until it settles. A universal one with a garbled letter is not handed back, and is refunded at its expiry. Speed was not measured.

**The tests.** The test fails in both modes without the fix, and passes with it. On real processes, no offer was lost in 6 restarts.
