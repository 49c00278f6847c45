# 6300. A node that crashes can hang on its own report

- State: open
- Class: D
- Takes: a log reader that has stalled, unseen by the node, and a panic or a fatal signal
- Found by: a review (K30)
- Tests: `TestANodeThatCrashesEndsThoughItHasNotSeenItsLogStall`

**How it shows.** A replica's pipe is full, and it has had nothing to log since. It is sent SIGABRT, and has not ended 20 s later. It keeps its ports and its folder's lock, so a supervisor that waits for an exit does not restart it. `/healthz` fails.

**Cause.** Go stops every goroutine, and writes its report straight to descriptor 2. The guard of [bug 3682](3682-a-crash-hangs-on-a-stalled-log.md) leads that to `/dev/null` only once a line of the log has waited for a second.

**The fix to try.** Always lead descriptor 2 to a file in the data folder, and log that file at the next start. That takes crash reports out of the log in which operators now find them. A descriptor that does not block would cut reports short for a sound reader too.
