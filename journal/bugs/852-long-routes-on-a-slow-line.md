# 852. Escrows with long routes keep a claim from a lone replica, on a line of 250 kbit/s

- State: fixed
- Class: A
- Takes: a hostile member, and a slow line
- Found by: a tester of the fix of bug 801
- Tests: `TestAClaimCrossesASlowLineInTime`, `TestANewLinkIsNotTakenToBeAsFastAsTheLast`, `TestLargeRequestsReachALoneReplicaThoughItAnswersNone`

**How it showed.** The attack of [bug 851](851-wide-link-on-a-slow-line.md) also robbed release bd3c8e13, at 250 kbit/s.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** The link to a lone replica was limited to 32 requests, whatever its speed. A thief can make those 290 KB, which such a line carries in 9 s. The gap is 7.75 s.

**The fix.** The limit on bytes follows the line. It is 64 KiB on a new link, and rises to what the line would carry in 2 s at the best speed seen on it, up to 256 KiB.
A speed is taken only from bytes that were both sent and answered within one second, so a thief cannot raise it by making answers late.

With real processes and a proxy that limits the rate, this long passed from the thief's claim to the connector's. It had 8 s. The last column is one run at each speed.

| kbit/s | bd3c8e13 | With bug 851 | Now |
|---|---|---|---|
| 1,200 | | 6.6 s | 1.1 s |
| 1,000 | 2.2 s | 7.96 s | 1.4 s |
| 900 | 2.5 s | robbed | 0.8 s |
| 800 | 2.7 s | robbed | 0.9 s |
| 400 | 5.5 s | | 1.2 s |
| 250 | robbed | | 1.8 s |
| 100 | | | 5.4 s |
| 56 | | | robbed |

A fixed limit of 128 KiB was also tried. It was robbed at 100 kbit/s, and would halve what a fast line may hold. What remains is [bug 853](853-slower-line-still.md).

**What it costs.** No format changes. While the connector may have to claim, the first large batch on a link takes a round trip longer, and later ones move at most 256 KiB in each.
A link whose round trip is over a second stays at 64 KiB. Bug 801's batch of 500 is still paid, with nobody blamed, 150 and 400 ms away.
Its 2,000 orders at once are all paid too. But in 1 run of 3, on a new link, the wallet then avoided the connector, which it did in none of 3 before.

**The tests.** The first two fail without the fix. The third checks that a link that is full of bytes clears though no request is answered.
