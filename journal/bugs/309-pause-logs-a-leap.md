# 309. After a pause of over a minute, a lone replica logs a false error about its clock

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 205
- Tests: `TestALoneReplicaDoesNotBlameItsClockForAPause`

**How it showed.** A lone replica that was stopped for 70 s or 150 s served again at once, but logged that its clock had leapt ahead, and told its operator to act.

**Cause.** It read the clock before the next tick had said how long the pause was.

**The fix.** It logs the error only when [its callers have been asked](206-uncounted-pause.md), and have not borne the time out. It asks them only after a tick has failed to explain the leap.

**What it costs.** A true leap is logged some 0.4 s later, and only once a caller is in touch.

**The tests.** Without the fix the test finds the error in the log. With it, it passes unchanged. A real replica that was stopped for 70 s logged no such error (one run).
