# 20. A clock mended long ago helps another bad clock move a ledger's time a day ahead, robbing a connector

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAClockThatWasMendedLongAgoDoesNotHelpAnotherToMoveTime`

**Seen at ccfae1d** (unit test): "the log's time is 23h59m56s ahead"; "the connector's claim, 56s before the expiry, is refused as already_refunded"; 1 of 1 runs failed (deterministic); 0.1 s.

**How it shows.** A replica is elected while its clock is a day ahead, and the clock is put right. Ten minutes later it crashes, while another replica's clock is wrong for 3 s. The log's time jumps a day. Held universal escrows expire, and new escrows are refused as `expired` for a day. No two clocks were ever wrong together.

**Promise broken.** ledger.md: "one bad clock moves it by at most that sum and 100 ms"; promises.md 2.

**Cause.** `Group.Time` (replication/clock.go) ages each peer's last report for ever. A leader's heartbeats carry no clock, so its followers keep what its request for votes said. That dead report is then one vote in the next leader's median.

**A way to fix it.** Count a report that is some seconds old as no report. Tried with 3 s: this test and internal/ledger's own pass. With a replica down, the time is then the slower of the two live clocks, which ledger.md already allows. Mind the other side: a time that lags after a failover lets a late claim execute, at a connector's cost. Test a slow clock too.
