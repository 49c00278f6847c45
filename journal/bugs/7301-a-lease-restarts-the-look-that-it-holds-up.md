# 7301. A test's lease restarts the call that it is meant to hold up

- State: fixed
- Class: E
- Takes: a busy machine
- Found by: an independent trial
- Tests: `TestAReloadIsNotMisledByANodeThatStartsBetweenItsLooksAtTheLock`

**How it showed.** `the node was not running when it refused`, in 31 of 79,900 runs on overloaded cores.

**Cause.** The test's. It holds up an `open` with a lease, and the lease signals the test's own process. That restarts the `open`, perhaps after the rename that was to follow it.

**The fix.** The lease has no owner to signal. The same trial then saw no failure in 60,800 runs. The test's assertions are unchanged.
