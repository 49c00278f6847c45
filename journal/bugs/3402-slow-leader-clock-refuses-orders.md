# 3402. While a leader's clock is slow, its ledger refuses every order with a UUIDv7 key for good

- State: fixed
- Class: B
- Takes: a leader whose clock is over 5 minutes slow
- Found by: an independent trial
- Tests: `TestALeadersOwnClockDoesNotJudgeAKey`

**How it showed.** On real processes, one replica of three had its clock put back by 10 minutes while it led. Every order to another ledger under a UUIDv7 was refused as `too_much_time`, which is final, although every other clock was right.
A leader whose clock was fast had the opposite fault: it took keys from far ahead, which a waiver after a restore assumes cannot happen.

**Cause.** The fix of [2510](2510-fast-clock-key-after-waiver.md) compared a key's time with the leader's own clock.

**The fix.** The intake now judges the key, where it already judged a deadline that is too far off. It goes by the log's time, which a majority of the replicas have reached, and only once that has caught up with the command's arrival.

**The rest of its kind.** We read every use of a replica's own clock. The others only pace streams, notices and rate limits, or guard a lone replica against a leap, and none gives a final answer. The clock of the machine that restores a ledger did, which is [bug 3540](3540-slow-clock-ends-the-lost-window-early.md).
