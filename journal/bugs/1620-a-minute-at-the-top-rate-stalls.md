# 1620. `meridian` passes for 20 s at rates at which it fails for 60 s

- State: open
- Class: E
- Family: overload
- Takes: 60 million payments an hour on one machine of 32 cores
- Found by: a benchmark
- Tests: `TestARateThatPassesBrieflyPassesForAMinute`

**How it showed.** It passed at 66 million an hour for 20 s, and failed at 66 and at 60 for 60 s. At 60 its p99 was 10.6 s, 2,704 orders ended as `ledger_slow`, and in the worst ten seconds 1% were paid within a second.
The audit found no breach. [The journal](../three-times.md) has the runs.

**Cause.** [The disk falls behind](../stall.md). The nodes write 530 MB a second, and checkpoints made that worse: each synced up to 64 MB at once, on three replicas together, and then had the log written again.

**What is done.** The history is now written as it comes, and synced a megabyte at a time. The disk did not fall behind in two later runs. The bug stays open because neither passed: the wallets refused orders as `busy`.

9f330a19 passed 48 million an hour for 60 s twice, with no second's median over 0.5 s, and wrote 34 KB a payment. Its one run at 54 million failed from the first second, which is [bug 1920](1920-a-start-above-capacity-does-not-recover.md). No minute above 48 million has passed.

On another machine, which was otherwise idle, 3120fa87 carried 54 million for 45 s and then fell behind (seed 31954). It paid 98.9%, and 87.9% within a second, with no breach. That is when the traced stall began too, so suspect the disk still. Its latency was not recorded.

A payment [now writes 24 KB](../bytes.md). With that, one audited minute passed at 54 million, and a write took 0.3 or 0.4 ms throughout.

**With credits.** Its own test has not been run again.

**At the last check.** It is not shown to be closed: its test needs 32 quiet cores, and has no new result.
