# 854. On a wide link, a batch in plain use makes a claim late if the line is slow

- State: fixed
- Class: A
- Takes: a slow line
- Found by: a tester of the fixes
- Tests: `TestAClaimCrossesASlowLineInTime`, `TestAClaimCrossesALineThatHasBecomeSlowInTime`

**How it showed.** Nobody was hostile. A batch of 1,000 payments crossed a slow line to a lone replica, while the connector had a universal payment to claim there. The claim came late, and the connector lost its money.
That happened at a steady 56 or 64 kbit/s, and at 150 kbit/s after 500 payments had crossed at full speed. Release bd3c8e13 did not lose, and no release had this bug.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** The fix of [bug 801](801-batch-against-a-universal-payment.md) let 1,024 requests into the link. The first fix of [bugs 851](851-wide-link-on-a-slow-line.md) and [852](852-long-routes-on-a-slow-line.md) held them to 64 KiB, or 256 KiB on a link that had once been fast.
That was less than a thief could send before, but far more than the 11 KB of 32 ordinary escrows.

**The fix.** The fix of bug 801 is undone, with the replica's promise and the `wide` field of `Changes`. The limit is 32 requests again, with a fixed 64 KiB on top, so the link never holds more requests or bytes of them than in bd3c8e13.

With real processes and a proxy that limits the rate, this long passed from the receiver's acceptance until the sender was charged, in one run each. The connector had about 8.5 s.

| kbit/s | bd3c8e13 | With the wide link | Now |
|---|---|---|---|
| 150, after full speed | 0.7 s | lost | 0.7 s |
| 64 | 1.8 s | 7.3 s | 1.8 s |
| 56 | 2.4 s | lost | 2.4 s |

**What it costs.** Bug 801 is open again.

**The tests.** Both fail on a wide link.

**Since then,** [a window and a second connection](../claims-on-a-line.md) have replaced this fix.
