# 852. Escrows with long routes keep a claim from a lone replica, on a line of 250 kbit/s

- State: fixed
- Class: A
- Takes: a hostile member, and a slow line
- Found by: a tester of the fix of bug 801
- Tests: `TestAClaimCrossesASlowLineInTime`, `TestAClaimCrossesALineThatHasBecomeSlowInTime`, `TestANewLinkIsNotTakenToBeAsFastAsTheLast`, `TestEveryRequestReachesALeaderThoughItAnswersNone`

**How it showed.** The attack of [bug 851](851-wide-link-on-a-slow-line.md) also robbed release bd3c8e13, at 250 kbit/s.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** The link to a lone replica was limited to 32 requests, whatever its speed. A thief can make those 290 KB, which such a line carries in 9 s. The gap is 7.75 s.

**The fix.** On top of the 32 requests, none is added once 64 KiB are unread (`ledgerclient/line.go`). With the request that reaches the limit, that is at most 74 KiB, or 2.4 s at 250 kbit/s. What remains is [bug 853](853-slower-line-still.md).

**A first fix was replaced.** Its limit began at 64 KiB, and rose to 256 KiB with the best speed seen on the link. A line that let a burst of 64 KB through passed for a fast one, and a thief robbed the connector at 150 kbit/s, as it did bd3c8e13.
A line could also slow after it was timed ([bug 854](854-batch-on-a-wide-link.md)). A fixed limit has no estimate to fool.

With real processes and a proxy that limits the rate, this long passed from the thief's claim to the connector's. It had 8 s. The last two columns are one run at each speed, but for two with the fixed limit at 250 kbit/s. A tester made those of the last column, and robbed bd3c8e13 again at 250.

| kbit/s | bd3c8e13 | With bug 851 | The first fix | The fixed limit |
|---|---|---|---|---|
| 1,200 | | 6.6 s | 1.1 s | |
| 1,000 | 2.2 s | 7.96 s | 1.4 s | |
| 900 | 2.5 s | robbed | 0.8 s | 0.5 s |
| 800 | 2.7 s | robbed | 0.9 s | |
| 400 | 5.5 s | | 1.2 s | |
| 250 | robbed | | 1.8 s | 1.9 s |
| 150 | | | | 3.5 s |
| 100 | | | 5.4 s | 5.4 s |
| 56 | | | robbed | robbed |

**What it costs.** No format changes. While the connector may have to claim, it sends a lone replica about 64 KiB in each round trip. Only requests that average over 2 KiB meet that before the count of 32.
The limit is lifted when the count is, so [bug 800](800-batch-to-a-distant-lone-replica.md) stays fixed: with real processes 150 ms apart, a batch of 500 was all paid in each mode.

**The tests.** The first three fail without the fix. The fourth checks that a link that is full of bytes clears though no request is answered.
The last two catch four changes that the others let pass: a limit of 16 or of 100 KiB, no check of bytes in `Clear`, and bytes that are not forgotten on a new link.

**Since then,** [a window and a second connection](../claims-on-a-line.md) have replaced this fix.
