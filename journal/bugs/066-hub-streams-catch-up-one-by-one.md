# 66. After a power cut a busy hub's wallet refuses every accept for a minute, and timely payments are refunded

- State: open
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestStreamsShareAPageThoughTheLedgerHasACharter`, `TestAHubsWalletDoesNotWaitForEveryConnectorToCatchUp`

**Seen at ccfae1d** (unit test): "60 streams that lack the same 2,000 changes took 20 rounds", "the wallet's stream … took 31 rounds to be live"; deterministic, 1 s. Each control takes 1 round.

**How it shows.** In the `blackout` bench on eight cores, hub L00 had 13 leaders in 60 s, and never got its wallet live. Six receivers tried to accept 60 to 80 s early, were told `unavailable` until their deadlines, and were refunded. The operator's stream saw nothing either. Hubs in this state had all 78 `held_too_long`.

**Promise broken.** promises.md 4 and 6, as the bench checks them; power cuts "even of every node at once" are assumed.

**Cause.** `showChanges` (catchup.go) shares a page only with streams that have had their charters and held escrows. `catchUp` gives those only in a stream's own turn, and then reads a page for it alone. So on any ledger with a charter, nothing is shared at first. The wallet waits behind some 70 streams. Starved, a round takes about a second, which also deposes the leader. Its successor starts again.

**A way to fix it.** Send all charters first, give the wallet a turn in every round, and let streams wait to share a page after their held escrows. Tried in a rough trial: these tests and the package's pass, and hubs' wallets refused for at most 9 s, not 21 to 63. Hubs still changed leader. Add a charter to the tests in catchup_test.go.
