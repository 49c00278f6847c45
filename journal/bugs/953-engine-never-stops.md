# 953. A notary can hang for good as it stops its engine

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: a run of the tests on crowded cores
- Tests: `TestAnEngineThatIsWaitingForItsTimerStops`

**How it showed.** `TestCommitteesOfEachSizeGiveCertificates` hung in its clean-up in 1 run of 36 under the race detector. One notary was waiting for its engine to end, and the engine was waiting to hand its timer a timeout. A running notary stops its engine in the same way whenever it takes a fetched block, so its log could have hung too.

**Cause.** Between two heights the engine asks its timer for a timeout each time that it is woken. The timer's queue holds ten, and fills if the timer's goroutine gets no CPU for a moment. CometBFT stops the timer before the engine, and a stopped timer may leave without reading its queue.

**The fix.** The timer is stopped only once the engine has ended. This costs nothing.

**The test.** It holds the timer back until the engine waits for it, and then stops the log, twenty times over. Without the fix it deadlocked at the same line in five runs of five. With it, 50 runs passed.
