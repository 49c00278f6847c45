# 254. A resumed stream of events says that a payment is paid, and then that it is offered or pending

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestAResumedStreamTellsNoEarlierStateAfterAnOutcome`, `TestAnOutcomeFromHistorySupersedesTheFeedsOlderNews`

**How it showed.** A customer with 5,640 payments resumed its stream from the beginning while some 30 a second went on. 16 or 17 payments were shown as paid, and then as offered or pending, in 3 runs of 3 on real processes.

**Promise broken.** A final answer never changes.

**Cause.** `replay` (`api/events.go`) showed its last page, which can go beyond what the wallet has seen, and only then the feed's older news.

**The fix.** News that is not an outcome is shown as it comes, and always before the next page. The stream also remembers the outcomes that it read ahead of the wallet, and leaves out earlier states of those payments until the feed has passed them.

**What it costs.** A pending payment can now overtake the past, as an offer does. Speed was not measured.

**The tests.** The first failed 3 runs of 3 without the fix, and passed 5 of 5 with it. The second covers a wallet that is behind its ledger. On real processes, none of 5,774 payments went back.
