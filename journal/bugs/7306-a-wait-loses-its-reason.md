# 7306. `relay admin wait` says that it cannot reach a node that had just told it why it is not ready

- State: fixed
- Class: E
- Takes: a timeout that falls during one of its requests
- Found by: a soak
- Tests: `TestAWaitThatEndsDuringATryGivesTheLastReason`, `TestAWipedNotaryWithAnOldFileIsReadyOnlyWithItsSeat`

**How it showed.** The second test failed twice on overloaded cores. It got `gave up waiting: reaching the node: context deadline exceeded`, where it expects the node's reason.

**Cause.** The command gave the error of its last try, even if its own timeout had cut that short.

**The fix.** It gives the last error from before the timeout, if there is one. The test on real processes is unchanged.
