# 7013. The lead goes round without end among distant replicas whose disks stall by turns

- State: open
- Class: E
- Family: faults
- Takes: a replica 80 ms or more away, and disks that keep stalling for a second
- Found by: an independent trial (V3)
- Tests: `TestDistantDisksThatStallByTurnsMoveTheLeadOnceAtMost`

**How it shows.** Three replicas were 100 or 180 ms apart, there and back, and each one's disk stalled for one second in six. The lead moved 12 times in 36 s, where [the manual](../../docs/ledger.md) allows once a minute. Orders took 0.49 s on average, against 0.29 s with a leader that stays. No loss was seen.

**Cause.** This is the cost of [5010](5010-a-hung-leader-under-load-keeps-the-lead.md)'s fix, and [7011](7011-a-hung-leader-beside-a-near-follower-is-replaced-late.md)'s extends it to a ledger with one far replica.
An election takes up to four round trips, which at 180 ms is 0.72 s. So a leader whose disk hangs must resign within 0.78 s, to be replaced within a failover of 1.5 s.
By then a stall of a second has shown just what a hang would: a sync that has not returned. That the last leader's disk only stalled says nothing of this one's.

**What we tried.** We had a leader wait 1.1 s for any sync, as it would have to after a recent change of leader. These are single runs on virtual time:

| Round trip | Changes in 36 s | A hang lasts | Changes, if it waits | A hang then lasts |
|---|---|---|---|---|
| 60 ms | 0 | 1.19 s | 0 | 1.29 s |
| 80 ms | 7 | 1.15 s | 0 | 1.35 s |
| 100 ms | 12 | 1.11 s | 0 | 1.39 s |
| 180 ms | 12 | 1.25 s | 0 | **1.65 s** |

At 180 ms no rule can keep both promises. At 100 ms this stall would just fit, but only in the 200 ms that are kept for an election whose first candidate loses, and a slightly longer stall would go round as before.
Connectors stake money on the failover, and a needless change of leader costs only time. So the lead moves, and `TestALeaderThatHangsSoonAfterAnotherIsReplacedWithinTheFailover` holds any later fix to that.

**What an operator can do.** Publish a longer failover. With 2.5 s, the same disks 180 ms apart move the lead once at most, as `TestStallsThatTheFailoverHasRoomForMoveTheLeadOnceAtMost` shows.

**What would fix it.** A ledger could announce a longer failover by itself while its disks stall, as a fragile one does. That would not cover the escrows that are already held.
