# 3413. A node dies when its log's reader goes, and stops when that stalls

- State: fixed
- Class: D
- Takes: a log collector that is stopped or slow
- Found by: an independent trial
- Tests: `TestNoNodeIsStoppedByItsLogsReader`, `TestALogsReaderCostsANodeLittleTimeAndEveryLineIsWrittenOrCounted`

**How it showed.** Every kind of node died of SIGPIPE at its next line, which systemd takes for a clean exit. With full pipes, the two replicas that were left of three took no order in 20 s.

**Cause.** Go ends a program that writes to a broken standard error, even if it was started with the signal ignored. And cores wrote their log themselves.

**The fix.** The signal is ignored, and a goroutine writes the log from a queue of 1 MiB. What does not fit, or cannot be written, is counted and later said. A node that fails waits a second at most to say why.
A reader of the admin endpoint that takes nothing for 30 s is cut off. See [What only watches a node](../watching.md).

**What was left** is [3682](3682-a-crash-hangs-on-a-stalled-log.md).
