# 1620. `meridian` passes for 20 s at rates at which it fails for 60 s

- State: open
- Class: E
- Takes: 60 million payments an hour on one machine of 32 cores
- Found by: a benchmark
- Tests: none

**How it showed.** It passed at 66 million an hour for 20 s, and failed at 66 and at 60 for 60 s. At 60 its p99 was 10.6 s, 2,704 orders ended as `ledger_slow`, and in the worst ten seconds 1% were paid within a second.
The audit found no breach. [The journal](../three-times.md) has the runs.

**Cause.** Not traced. It looks like a stall. Short runs may close no segment and write no checkpoint, so look there first.
