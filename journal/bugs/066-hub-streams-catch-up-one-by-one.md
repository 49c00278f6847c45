# 66. After a power cut a busy hub's wallet refuses every accept for a minute, and timely payments are refunded

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestStreamsShareAPageThoughTheLedgerHasACharter`, `TestAHubsWalletDoesNotWaitForEveryConnectorToCatchUp`, `TestManyStreamsCatchUpWithABusyLedger`

**How it showed.** In the `blackout` bench on eight cores, hub L00 had 13 leaders in 60 s, and never got its wallet live. Six receivers tried to accept 60 to 80 s early, were told `unavailable` until their deadlines, and were refunded. The operator's stream saw nothing either. Hubs in this state had all 78 `held_too_long`.

**Cause.** A stream could share a page only once it had had the charters and its held escrows. It got those in a turn of its own, which then read a page for it alone. So on any ledger with a charter nothing was shared at first, and the wallet waited behind some 70 streams. On a starved machine the leader was deposed before its turn came, and its successor started again.

**The fix.** Each round first sends the charters to every stream that is behind. The wallet's stream then has a turn, in every round, and leaves the others at least half of it. A stream that has just had its held escrows leaves a long page to its next turn, when others can share it.

**What it costs.** A connector that starts far behind waits one more turn, of 10 ms on an idle ledger. Speed was not measured.

**The tests.** The first two are deterministic. Without the fix 60 streams took 20 rounds to be live, and the wallet's took 31. With it each takes one. The third now has a charter too. **The `blackout` bench was not rerun.** With a rough form of this fix, hubs' wallets refused for at most 9 s instead of 21 to 63, but hubs still changed leader on the starved machine, and the bench did not pass.
