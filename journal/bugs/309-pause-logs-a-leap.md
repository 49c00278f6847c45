# 309. After a pause of over a minute, a lone replica logs a false error about its clock

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 205
- Tests: `TestALoneReplicaDoesNotBlameItsClockForAPause`

**How it shows.** A lone replica that was stopped for 70 s or 150 s serves again at once, but logs that its clock has leapt ahead, and tells its operator to act.

**Cause.** `leapGuard.see` reads the clock before the next tick has said how long the pause was.

**A way to fix it.** Not tried. Log only a doubt that has outlasted a tick.
