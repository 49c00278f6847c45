# 5010. A leader whose disk hangs under load keeps the lead for 14 s, and an honest connector loses money

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: an independent trial (G1)
- Tests: `TestAHungLeaderIsReplacedWithinTheFailoverWhateverItsLoad`

**How it showed.** The disk of one replica of three hung, the leader's, while a merchant accepted its offers in batches. The other two were sound, and 100 ms away there and back.
The leader went on copying claims to them, so those executed in time, but it applied nothing and told nobody. The connector heard of its payouts after its incoming escrows had expired.

| On real processes, with a published failover of 1.5 s | Before | After |
|---|---|---|
| Five batches of 520, ever rarer | Replaced after 14.5 s, with 1,040 losses. In another run it still led after 60 s. | 1.3 s, and no loss |
| 900 a second, evenly | 7.1 s | 1.3 s |

**Cause.** By [21](021-hung-leader-disk.md), a leader falls silent once its followers have synced its whole log, and it has then waited 500 ms and as long as they took. That was written when a leader logged nothing during a sync.
Later, full entries were let run ahead of a slow sync, up to eight. Each moved the end of the log, so it began the wait again, and all the time so far counted as what the followers had taken. Each such entry about doubled the outage.

The new test showed a second fault. Even with no load, nothing tied the wait to the published failover. The line's delay counted twice as if it were the followers' disks, and then the followers waited out a silence as well.
With replicas 100 ms apart that took 1.6 s, and with 180 ms it took 2.1 s.

**The fix** is in `replication/stuck.go`.
- The leader compares its sync with its followers' of the same entries. What it logs later is no evidence.
- It times the line to them, and allows only for what their disks took.
- It resigns, so that they stand at once, when the published failover has just room left for an election: four round trips and one turn.

We turned down two options. To stop running ahead would bound a ledger's rate by its syncs again, and leave the second fault. A fixed limit on any sync would unseat every leader in turn where all disks are slow.
So the bound still has one condition: a leader always has the published `commit`, or 500 ms, and twice what its followers' disks took. Where that is more than the failover, no successor could commit in time either.

**Cost.** A leader whose disk alone stalls is replaced sooner: after 1.3 s on a busy machine, where it had up to 1.5 s, and after 0.9 s if its followers are 100 ms away. No message has changed.
Among distant disks that keep stalling, the lead therefore goes round, which is [7013](7013-the-lead-goes-round-among-distant-disks-that-stall.md).

**Why our checks missed it.** The test of 21 hung a leader with one transfer, among replicas that were 1 ms apart. The fault needs a hang, full entries and a long line together. The simulator, `lab/life` and `lab/check` do not time a failover against the published one, and the audit sees only a loss.
