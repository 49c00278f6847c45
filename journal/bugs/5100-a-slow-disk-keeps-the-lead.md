# 5100. A leader whose syncs take about a second keeps the lead for 20 s or more

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: an independent trial (G10)
- Tests: `TestALeaderIsReplacedWhereverItsDiskLiesBetweenSlowAndHung`

**How it showed.** Each sync of the leader's began to take 1.2 s, with two sound followers 100 ms away. It kept the lead for 17.4 s, and a saved change meanwhile took seconds. It now keeps it for 1.1 s, or 1.2 s at twenty times the load.

The fix of [5010](5010-a-hung-leader-under-load-keeps-the-lead.md) was enough for that disk, and only moved the gap. So we swept the delay from 0.3 to 3.8 s on virtual time, with light and full entries, and with followers 0 and 100 ms away. This is the longest that another took to lead:

| Each sync takes | With 5010's fix alone | Now |
|---|---|---|
| 0.3 to 0.5 s | 11.5 s | 1.9 s |
| 0.55 to 0.7 s | 13.7 s | 1.9 s |
| 0.75 to 1.15 s | Over 20 s | 2.6 s |
| 1.2 s or more | 1.1 s | 1.3 s |

**Causes.**
1. A sync counted for at most 250 ms of waste, and a third of all time was forgiven. So syncs of 750 ms or more never mounted up.
2. A sync was timed only if the followers had the end of the log. Behind full entries they seldom do. This is 5010's mistake again.
3. Raft hands over only when it knows that the heir has the whole log, and it is told that only after the leader's own next sync.
4. Half a second into a sync the leader fell silent. Its followers then seemed to be out of touch, and got its next entries so late that they seemed as slow as it was.

**The fix.** Time in a long sync is no longer forgiven, and such a sync counts for up to two thirds of the limit, so one stall still moves nothing. A sync is compared with the followers' of the same entries.
A leader that hands over for its disk tells its heir to stand as soon as that has the log. Until it resigns, it holds back only its heartbeats.
We turned down handing over at the first slow sync, since a single stall is common on a sound disk. So between 0.5 and 1.2 s the change takes longer than the published failover. Such a leader does commit meanwhile, once in each sync. That is [bug 5101](5101-a-slow-leader-outlasts-the-failover.md).

**Cost.** Two syncs of half a second in a row, which the followers do not share, now move the lead. A leader that hangs under a light load, beside near followers, is replaced about 0.1 s later than it was.

The same trial found that the lead went round among equally uneven disks, 13 times in 55 s. That was already mended, and it moves once both before and after this change. Its third find is [5102](5102-late-acknowledgements-move-no-leader.md).
