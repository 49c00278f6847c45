# 2362. A replica is still there 30 s after SIGTERM

- State: fixed
- Class: D
- Takes: a hung archive disk
- Found by: an independent trial
- Tests: `TestAReplicaStopsThoughItsArchiveHangs`

**How it showed.** This is finding F62. A replica whose archive hung was still there 30 s after SIGTERM.

**Cause.** Its shell waited for every job, with no limit.

**The fix.** It waits 3 s, and then exits without closing its files. A stop saves nothing in any case, so that is as safe as a crash.

**Cost.** None.
