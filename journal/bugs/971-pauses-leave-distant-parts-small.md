# 971. Each pause of a distant source doubles the time of a replica's copy

- State: fixed
- Class: E
- Takes: ordinary faults, several during one copy, with over 0.7 s for a round trip between replicas
- Found by: a tester of the fix of bug 935
- Tests: `TestPausesOfADistantSourceDoNotLeaveThePartsSmall`

**How it shows.** A follower that missed 1,500 payments copies over a line of 50 Mbit/s. Both other replicas are paused for 3.5 s, some times. Each time in the table is one run with real processes, from 4 s after the last pause (1.4 s in the last row).

| Round trip | Pauses | Ready after | Before the fix of bug 935 |
|---|---|---|---|
| 0.8 s | 4 | 32.5 and 32.1 s | 3.8 and 0.1 s |
| 0.8 s | 1 | 6.8 s | 4.6 s |
| 0.3 s | 4 | 0.2 s | not run |

**Promise broken.** None: it does recover (P38), but later than the last release, which took 4.0 s. It cannot vote meanwhile.

**Cause.** The fix of [bug 935](935-copy-on-a-slow-line.md), whose page names this cost without measuring it. Each pause halves the parts, and only an answer within 0.7 s doubles them again. At this distance none is so prompt, whatever its size.

**Fix.** A stretch of log that comes within 1.2 s now doubles the parts. That margin would have made [bug 970](970-parts-double-and-halve-for-ever.md) more likely, and rests on its fix: a stretch that proves too large is asked for again in a smaller size,
and nothing before it is. In two runs of the table's first row the replica was already ready when the timing began. The test fails without the fix.

**Cost.** On a slow line with large entries, a stretch can run out of time more often. Of 60 simulated copies, at 240 to 4,000 kbit/s, two took longer (47 s for 38, and 114 s for 105) and two less (71 s for 81, and 48 s for 52).
Five ended neither with the fix nor without it in 300 s, all with the largest entries on the slowest lines.

**What remains.** The limit has moved, and is not gone: see [bug 972](972-pauses-leave-very-distant-parts-small.md).
