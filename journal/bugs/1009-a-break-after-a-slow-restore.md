# 1009. On a crowded machine, a connector logged a break after an earlier release's backup was restored

- State: open
- Class: A
- Takes: a restore of two ledgers, on a machine that is far short of CPU
- Found by: CI
- Tests: none

**How it showed.** `TestABackupOfAnEarlierReleaseCanBeRestored` failed once at d7a0e601, under the race detector, with three times as much to run as there were cores. Some 12 s after the restore, a connector logged that the sender's ledger listed one of its hops as `unpaid`. The test's other checks passed.

**Cause.** Not traced. It looks like [bug 1003](1003-a-loss-that-mends.md), where the hop is put back after the connector's 5 s of patience. The data was not kept, so we do not know that it mended. If not, the operator would have paid that break from the suspense account.
