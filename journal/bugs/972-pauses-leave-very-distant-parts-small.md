# 972. Each pause of a very distant source still slows a replica's copy

- State: fixed
- Class: E
- Takes: ordinary faults, several during one copy, with 1.2 s or more for a round trip between replicas, or over 0.7 s if a snapshot is copied
- Found by: the developer of the fix of bug 971
- Tests: `TestPausesOfAVeryDistantSourceDoNotLeaveThePartsSmall`

**How it showed.** In the test a round trip takes 1.4 s, and the sources are paused three times. The follower does not have the log 50 s later. It does if parts are never halved, as before the fix of [bug 935](935-copy-on-a-slow-line.md).
This is what the fix of [bug 971](971-pauses-leave-distant-parts-small.md) leaves. It was seen only in the simulated cluster, and the case of a snapshot is known only from the code.

**Promise broken.** None: the copy goes on (P38), but in smaller parts. The replica cannot vote meanwhile.

**Cause.** Each pause halves the parts. Only a stretch of log within 1.2 s, or a snapshot's first part within 0.7 s, doubles them again.

**What was tried.** Nothing beyond the fix of bug 971. A limit near 1.5 s would double parts that then cannot come in 3 s, and a snapshot that fails starts again. The replica would have to tell a line's delay from its rate.

**The fix.** Parts are no longer halved. [A window](../copy-by-offset.md) follows what the line carries, and grows fourfold in each round trip after a pause.
