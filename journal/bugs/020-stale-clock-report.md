# 20. A clock mended long ago helps another bad clock move a ledger's time a day ahead, robbing a connector

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAClockThatWasMendedLongAgoDoesNotHelpAnotherToMoveTime`, `TestOneBadClockDoesNotMoveTimeWhileAReplicaIsDown`, `TestASlowClockDoesNotHoldTimeBackAfterAFailover`, `TestOneSlowClockDoesNotHoldTimeBackAfterTheLeaderHasPaused`

**Seen at ccfae1d** (unit test): "the log's time is 23h59m56s ahead"; "the connector's claim, 56s before the expiry, is refused as already_refunded"; 1 of 1 runs failed (deterministic); 0.1 s.

**How it showed.** A replica is elected while its clock is a day ahead, and the clock is put right. Ten minutes later it crashes, while another replica's clock is wrong for 3 s. The log's time jumps a day. Held universal escrows expire, and new escrows are refused as `expired` for a day. No two clocks were ever wrong together.

**Promise broken.** ledger.md: "one bad clock moves it by at most that sum and 100 ms"; promises.md 2.

**Cause.** `Group.Time` (replication/clock.go) ages each peer's last report for ever. A leader's heartbeats carry no clock, so its followers keep what its request for votes said. That dead report is then one vote in the next leader's median.

**The fix.** A report that is 500 ms older than those of a majority is dropped (`Group.readings`). That alone would have
made a *slow* clock worse: with one replica down, the median of the other two is the slower, and a time that lags lets a late claim execute.
So the leader also notes each time on which a majority of live clocks agree (`compareClocks`), and that time, aged by ticks, stands in for
each silent replica. It is never ahead of a good clock, and is replaced only by another agreement, so one clock cannot drag it along.
Heartbeats carry it to the followers, one of which is the next leader.

**What it costs.** Heartbeats now fill the `Clock` field, about nine bytes. An older replica takes it for the leader's own clock, which is harmless.

**The tests.** The first failed as above, and passes. The second has a follower die with a bad clock, and another clock go wrong later, in either direction;
8 of its 32 cases failed without the fix. The third guards against the simple fix: a slow clock after a failover.

**What a tester of the fix found.** Ticks stop while a leader is paused. With one replica down and another's clock behind, nothing renewed the agreed time, so it lagged by the pause, and a late claim executed.
It now also advances when a majority's clocks agree on how much time has gone by. The last test failed before that, and passes.
If the pause also ends the leader's term, the time can still lag in that state; docs/ledger.md says so.
