# 48. A stream of events that resumes while its wallet is catching up never tells of thousands of paid payments

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStreamThatResumesWhileItsWalletIsBehindMissesNoOutcome`

**Seen at ccfae1d** (real nodes in one process): "10000 payments were paid. A stream that resumed 225 ms after the wallet was back has gone past 6414 of them without a word"; 2 of 2 runs (4 and 5 of 8 streams), 9 s each.

**How it showed.** A wallet restarts with many offers open, and applications resume from their cursors at once. Streams that resume in the first 300 ms or so miss 1,000 to 7,000 of 10,000 `paid` events. Their cursor then moves past the gap. A merchant has the money, and never hands over the goods.

**Promise broken.** openapi.yaml, `/v1/events`: "Starts with the payments that ended after the cursor."

**Cause.** `replay` (`api/events.go`) stops reading history at the wallet's cursor, assuming that the feed will bring all beyond it. But the ledger sends some changes ahead of their turn. `Home.Announce` has already published those, before this follower joined, while the wallet's cursor is still below them. So they are in neither. Any backlog at the ledger should do this, not only a restart.

**The fix.** The wallet keeps the highest cursor that it has seen, `Wallet.Furthest`, and a replay reads history up to that. All that is beyond it is announced after the follower has joined the feed.
The other callers of `Ended(Present)` only wait for the wallet to serve, or start a new store of Open Payments, for which an earlier cursor is safe.

**What it costs.** A stream that resumes at a wallet that is behind reads more pages, and may tell more outcomes twice. Not measured.

**The tests.** Without the fix, two of eight streams missed 1,080 and 2,604 of 10,000 payments. With it the test passed 5 runs of 5.
