# 971. Each pause of a distant source doubles the time of a replica's copy

- State: open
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
