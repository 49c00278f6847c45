# 3682. A node that crashes while its log is stalled hangs

- State: fixed
- Class: D
- Takes: a log collector that is stopped, and a panic or a fatal signal
- Found by: an independent trial
- Tests: `TestANodeThatCrashesEndsThoughItsLogIsStalled`

**How it showed.** A replica whose pipe was full was sent SIGABRT, and did not end. It kept its ports and its folder's lock, so no supervisor would have restarted it.

**Cause.** Go stops every goroutine, and then writes its report straight to descriptor 2. The queue of [3413](3413-logs-reader-stops-a-node.md) has no part in that.

**The fix.** The log has a descriptor of its own. Once a line has waited a second for its reader, descriptor 2 leads to `/dev/null` until that line is written. A crash in that time leaves only its exit status.
`debug.SetCrashOutput` would not do, since it only adds a second place. Nor would recovering, since libraries start goroutines of their own.

**What is left.** The node must have seen the stall. A report that itself fills the last of the pipe, or comes within that second, still waits for the reader, and `/healthz` then fails.
