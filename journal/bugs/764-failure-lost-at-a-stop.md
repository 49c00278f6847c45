# 764. A notary whose disk has failed ends without the error, if it is asked to stop meanwhile

- State: fixed
- Class: E
- Takes: a rare fault
- Found by: a run of the tests on crowded cores
- Tests: `TestAFailureIsReportedThoughTheNodeIsAskedToStopWhileItEnds`

**How it showed.** `TestAFailedSyncStopsTheNode` failed once under the race detector, with "it stopped with <nil>". It could have failed CI now and then.

**Promise broken.** P41: a failed sync stops a notary with the error.

**Cause.** When a job fails, the shell stops listening and then waits for its other jobs. A request to stop in that time came first as the cause, and the job's error was dropped. That is the only way to this symptom that we found by reading; the failing run left no more to go by.

**The fix.** The notary returns the shell's error in any case.

**The test.** It asks for the stop at just that moment, and fails every time without the fix.
