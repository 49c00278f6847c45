# 853. A hostile member can rob a connector whose line to a lone replica is under about 75 kbit/s, or has fallen under about 270

- State: open
- Class: A
- Takes: a hostile member, and a slow line
- Found by: a developer
- Tests: `TestAClaimCrossesAVerySlowLineInTime`, `TestAClaimCrossesALineThatHasBecomeSlowInTime`

**How it shows.** This is what remains of [bug 852](852-long-routes-on-a-slow-line.md). With real processes, its attack robs the connector at 56 kbit/s, and not at 100.
A line that was fast, and slows while the link lasts, is shown only by the second test. The speeds in the title are by arithmetic, at the usual bounds.

**Promise broken.** A connector whose outgoing escrow executed can claim the incoming one, however much others send (P3).

**Cause.** A link may always hold 64 KiB and one request, and one that has been fast may hold 256 KiB until it ends. Bytes that have been sent cannot be overtaken.

**What was tried.** Bug 852's fix, which moved the least safe speed from about 300 kbit/s to about 75. A lower floor would move it again, but the first round trip of a distant batch must fit under the floor, or [bug 801](801-batch-against-a-universal-payment.md) returns.
Even one request of 9 KB is too much for some line. Forgetting an old speed would not close the other case, since a line can slow just after it was timed. Neither of those was built.

**Ways to fix it.** A second connection for claims would share the line, and not wait for it. Until then, a standby on a line of its own claims at once, and a longer `message_ms` lengthens the gap.
Slow lines have not been tried with a ledger of several replicas, or with thousands of pressing claims, which the limit does not count.
