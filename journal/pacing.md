# Sleeping between rounds

**Problem.** The first working system cost 22 ms of CPU for each payment at 2 million an hour, and 13 ms at 5 million: most of the
cost was not per payment. A machine-wide profile agreed. Half was in the kernel; futexes, Go's scheduler and its monitor thread
took more than all the signatures. 470 processes were each waking for nearly every message. The median payment took 67 ms of
an allowed 1,000, so there was latency to spend.

**Options.** Meridian at 8 million an hour for 12 s, one run each, on a machine busy with other work. Differences under 10% are
noise: two runs of the fourth row gave 7.5 and 8.3.

| | CPU, ms a payment | p50, p99 ms |
|---|---|---|
| As it was: two threads, a log entry each 8 ms | 10.0 | 102, 214 |
| One thread | 10.0 | 111, 542 |
| One thread, 1 ms of timer slack | 9.0 | 121, 374 |
| Batch scheduling, with or without those | 7.5, 8.3 | 105, 355; 141, 680 |
| One thread, an entry each 20 ms | 7.7 | 147, 420 |
| … and `time.Sleep` for 5 ms between rounds | 8.2 | 201, 603 |
| … or a raw `nanosleep` for 5 ms | 6.3 | 240, 464 |
| … with slack and batch scheduling | 5.9 | 262, 708 |
| … and 10 ms, with `GOGC=400` | 5.3 | 425, 975 |

**Wrong guess.** We expected pausing the core's loop to be enough. It made things worse: each link's goroutine still woke the
process for each message, and the pause only added latency. The whole process must sleep, and let messages gather in the kernel. A
raw system call on the only thread does that in four lines. The alternative, our own `epoll` loop under TLS, would be a second,
Linux-only link layer; we did not build it.

**A fixed period is wrong at both ends.** 5 ms triples the latency of an idle network, and a machine has no way to be told how
busy it will be. But a sleep that ends late has measured the queue for the CPU. So the period is six times that lateness, up to
6 ms, and a ledger leaves four periods between entries. More sleep frees CPU, which lowers the lateness: it settles by itself.
With that, 14 million an hour cost 4.8 ms (p50 241, p99 542; 20 s, busy machine).

**Collapse.** Twice, with other work taking half the machine, the unpaced system paid under 3% of its payments, and never
recovered while load lasted. Notaries got no more CPU than an idle connector, and fell behind; their timeouts sent every batch to
the log, which costs more; and wallets repeated every open signature twice a second. Three changes followed: repeats back off,
other nodes on a crowded machine give way to notaries, and under strain a wallet limits how many payments it keeps moving.

That limit could not follow latency alone. A slow ledger or a failover also raises latency, and then refusing is the wrong answer.
It follows the same lateness, and delays before it refuses. [speed.md](speed.md) has its measurements.
