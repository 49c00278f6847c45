# 853. A connector can lose a universal payment if its line to a lone replica is under about 80 kbit/s with long routes, or about 10 in plain use

- State: fixed
- Class: A
- Takes: a very slow line, and other payments on it
- Found by: a developer
- Tests: `TestAClaimCrossesAShapedLineInTime`, `TestAClaimCrossesASlowLineInTime`, `TestAConnectorTakesOnNoMoreClaimsThanItsLineCarries`, `TestALineTooSlowForOneClaimIsAllowedNothing`

**The fix.** A connector keeps in its line only what that has lately carried in about half a second. It measures the line, and takes no universal payment whose claim would not cross in time. [The journal](../claims-on-a-line.md) has the measurements, and what remains.

The rest of this page is from before the fix.

**How it showed.** This is what remains of [bug 852](852-long-routes-on-a-slow-line.md). With real processes and 64 KiB allowed in the link, its thief robbed the connector at 56 kbit/s, and not at 100.
It takes no hostile member: any payments that fill the link will do, and a thief only makes them larger. A batch of 1,000 ordinary payments made a claim late at 7 kbit/s, and not at 14, in one run each.
The speeds in the title are by arithmetic, at the usual bounds. Release bd3c8e13 has the bug too, and with long routes on faster lines.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** A link may hold 32 requests, which are some 11 KB in plain use and at most 74 KiB. Bytes that have been sent cannot be overtaken.

**What was tried.** Bug 852's fix, which moved the least safe speed from about 300 kbit/s to about 80. A limit that followed the line's speed was built too, and could be fooled.
A lower limit would move the speed again, but even one request of 9 KB is too much for some line.

**Ways to fix it.** A second connection for claims would share the line, and not wait for it. Until then, a standby on a line of its own claims at once, and a longer `message_ms` lengthens the gap.
A ledger of several replicas has [bug 855](855-slow-line-to-several-replicas.md). Slow lines have not been tried with thousands of pressing claims, which the limits do not count.
