# 781. A connector that is stopped while its disk hangs neither claims nor exits, and loses money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 709
- Tests: `TestAShellThatMayAbandonItsJobsStopsThoughOneHangs`

**How it showed.** Each of a connector's renames was held up for 25 s, and it was sent SIGTERM. It stopped claiming after 2 s, and exited after 20 s. A payment that was accepted meanwhile was paid out and never claimed, in 2 runs of 2 on real processes.
The last release did the same if its save, once a minute, fell in the hang. Since [bug 709](709-older-payments-taken-back.md)'s fix a connector writes every second.

**Promise broken.** operations.md: at SIGTERM it finishes for up to 2 s, and exits.

**Cause.** A node's shell waits for all its jobs before it returns.

**The fix.** A connector's shell waits for a second at most. Its files are replaced by renaming, so that is as safe as a kill.

**What it does not cover.** A system call that even a kill cannot interrupt keeps any process from being reaped. Then only a standby claims.

**The test.** It fails without the fix. On real processes the connector exited after 3 s and was paid, against 20 s and a loss without the fix.
The first script's tracer kept the exited process from being reaped, so both of those runs let the tracer go once the process had exited.
