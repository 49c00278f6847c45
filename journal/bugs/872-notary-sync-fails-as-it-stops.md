# 872. A notary exits with 0, and logs nothing, if a sync that is under way at SIGTERM fails

- State: fixed
- Class: E
- Takes: a rare fault
- Found by: a tester of the clients
- Tests: `TestASyncThatFailsAsTheNodeStopsIsReported`

**How it showed.** A sync took 400 ms and failed with EIO, and the notary was sent SIGTERM meanwhile. It logged "stopped" and exited with 0, in 8 runs of 8. No payment was harmed. This is the other half of bug 764.

**Promise broken.** A failed sync stops a notary with the error (P41, P70).

**Cause.** The request to stop came first as the cause of the end, and the store's error was dropped.

**The fix.** Once its jobs and logs have ended, the notary returns its store's error, if there is one. It costs nothing.

**What it does not cover.** By reading, a failed write of a file beside the store, such as a seat's, still goes unreported if the stop came first.

**The test.** It fails without the fix and passes with it. On real processes the notary now exits with 1 and the error, in 4 runs of 4, and still with 0 at a plain SIGTERM.
