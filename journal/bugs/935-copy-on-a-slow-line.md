# 935. A replica on a line of under 1.4 Mbit/s never catches up after a restart

- State: fixed
- Class: D
- Takes: an ordinary fault, on a slow line between replicas
- Found by: a tester of the core
- Tests: `TestACopyOverASlowLineEnds`, `TestAPausedSourceDoesNotLeaveThePartsSmall`

**How it showed.** One replica of three has a line of 1 Mbit/s to each of the others, and keeps up with them. It is stopped by SIGTERM for 300 payments, and comes back to an idle ledger.
It is not ready two minutes later, and its log says nothing of why. When a second replica then stops, so does the ledger. The last release does the same. The table is from before the fix.

| kbit/s | Payments missed | Ready after |
|---|---|---|
| 1,000 | 100 | 2.7 s |
| 1,000 | 300 or 600 | not in 120 s |
| 1,300 | 600 | not in 120 s |
| 2,000 | 600 | 17 s |

**Promise broken.** Every node recovers by being started again (P38).

**Cause.** A part of a copy has up to 512 KB, and `tickCopies` in `replication/copy.go` gives it 3 s, whether or not bytes are arriving.
The replica then surveys again, drops the late answer by its nonce, and asks for the same part, with the same time.

**Fix.** Each time the 3 s run out, the replica asks that source for parts of half the size, down to 16 KB. The wait itself is as it was, so a source that hangs is given up as soon as before.
Since a pause of the source looks the same as a slow line, the size doubles again whenever a stretch of log, or a snapshot's first part, comes within 0.7 s. It is forgotten when the copy is done.
(The fix of [bug 971](971-pauses-leave-distant-parts-small.md) has since made that 1.2 s for a stretch.)

Each row is one run with real processes, unless it gives two times. In the last two, both other replicas fail 1.5 s after the restart.

| kbit/s | Payments missed | Ready after | Before the fix |
|---|---|---|---|
| 1,000 | 300 | 10 s | not in 120 s |
| 1,000 | 600 | 49 and 61 s | not in 120 s |
| 1,000 | 3,000 | 81 s | not in 60 s |
| 1,300 | 600 | 36 s | not in 120 s |
| 2,000 | 600 | 17 s | 17 s |
| 300 | 600 | back in Raft, but not ready in 150 s | not run |
| 8,000, with the others killed for 1 s | 3,000 | 7.8 s | 7.9 s |
| 8,000, with the others paused for 5 s | 3,000 | 15.1 s | 15.2 s |

**Cost.** `Fetch` has a new field at its end. A source of an earlier release ignores it, and sends whole parts as before. After a pause of its source, a copy takes one more round trip. If answers take over 0.7 s for another reason than their size, its parts stay smaller until it is done.

**What remains.** Once the copy is done, the leader can [send much of it again, many times](938-probes-repeat-the-copy.md), which is probably what held up the run at 300 kbit/s.
And a part is never less than one entry, so [a large entry](939-large-entry-on-a-slow-line.md) can still stop a copy for good.

**Tests.** The first fails without the fix, from the log and from a snapshot. The second guards the doubling: the copy takes 13.2 s without the fix, 13.6 s with it, and 20.4 s if parts only shrink.
The test that first showed the bug, `TestAReplicaCatchesUpOverASlowLine`, **still fails**: it allows 30 s, and the replica now needs 34. It keeps its limit, and is marked as a test of bug 938.
