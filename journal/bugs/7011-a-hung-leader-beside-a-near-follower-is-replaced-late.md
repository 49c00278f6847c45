# 7011. A hung leader with one near follower and one far is replaced after the published failover

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: an independent trial (V1)
- Tests: `TestAHungLeaderWithANearFollowerAndAFarOneIsReplacedWithinTheFailover`

**How it showed.** Two replicas shared a site, and the third was 180 ms away there and back. The leader's disk hung, and another led after 1.72 to 1.85 s, where the ledger publishes 1.5 s. No loss was seen. The same script now gives 1.28 s.

**Cause.** The fix of [5010](5010-a-hung-leader-under-load-keeps-the-lead.md) leaves room for an election by the round trip to a majority, and it counted the leader in that. So it took the near follower's, where the election needs the far one. That one's line also counted twice, as if it were its disk.

**The fix.** It takes the round trip to a majority without the leader. No hang is waited for longer than before.
A trip counts for at most a quarter of the failover. No election would fit beyond that, and a starved follower should not take away what the leader allows for slow disks.

The leader times only its own lines. If it lies midway between two followers, theirs may be twice as long. We have not tried that layout.

**Cost.** Such a ledger now replaces a leader whose disk stalls as soon as one whose replicas are all far apart. So [7013](7013-the-lead-goes-round-among-distant-disks-that-stall.md) shows there too: on virtual time, 13 changes in 36 s where there were none.
