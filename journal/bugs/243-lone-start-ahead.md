# 243. A ledger of one replica that starts with its clock far ahead refuses every escrow until that date

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: a developer of the ledger
- Tests: `TestALoneReplicaOutlivesAStartWithItsClockAhead`, `TestALoneReplicaStartsPromptlyAfterALongTimeDown`, `TestAnOperatorCanSetALoneReplicasTimeBack`

**How it showed.** A lone replica starts with its clock a year ahead, and commits a transfer. The clock is put right. Every escrow was then refused as `expired`, and the operator had no way back but a backup.

**Cause.** A start believed its clock, and the time in the log never went back. By itself a replica cannot tell a wrong clock from a long time down, or a long time idle.

**The fix.** A start is no longer special. A clock that is over a minute beyond the log's time needs the callers' clocks, as after [any leap](206-uncounted-pause.md).

A wrong time can still get in, if most callers share it or the log has no time yet. `relay ledger --clock-is-right` then sets the log's time back, to two hours from now, and saves a checkpoint before it leads.
No wallet puts an expiry further ahead than that, so an escrow that was refused as too late stays so. [The guide](../../docs/guides/ledger.md#put-a-lone-replicas-time-right) says what is not undone. Ledgers of several replicas refuse the flag.

**What it costs.** A lone replica whose last entry is over a minute old leads about 0.4 s later after a start, and only once a caller has answered. If its callers' clocks are behind, it waits a sixtieth of the gap, or for the flag; a restart no longer ends that wait.
At a start, a caller of an earlier release counts as agreeing. The way back costs two hours without payments. No format on disk changes.

The count of the callers' clocks was later mended, in bugs [430](430-lone-poll-too-short.md) and [431](431-one-slow-caller.md).

**The tests.** Without the fix the first has its escrow refused as `expired`. With it, it passes unchanged. The others cover a start after 40 days, and power cuts while the time is set back.
On real processes, a replica that started a year ahead stayed out, and a payment was paid once its clock was right. With every clock a year ahead it took that time, and after the flag and two hours on the clocks a payment was paid again (one run).
