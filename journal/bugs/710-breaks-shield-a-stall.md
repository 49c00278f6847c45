# 710. While a ledger keeps pausing, short orders never go round a stalled connector

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the fixes
- Tests: `TestBreaksLeaveAnOrderTimeForAnotherConnector`

**How it showed.** A connector is stopped, and a dearer one is healthy. The receiver's ledger is paused for 0.85 s in every 0.91 s. All 8 atomic orders with a deadline of 4 s ended `deadline_passed`, on real processes, and nothing was avoided.
The release before paid all 8 through the other connector. It broke P33, and was in no release.

**Cause.** The fix of [bug 677](677-pause-within-bounds.md) began the connector's leeway anew with each break. Only the ledger's published bounds ended that, and a short order's deadline came first.

**The fix.** A new leeway must leave half the order's time, and at least eight leeways, for another route. A short order therefore gets none, as before that fix.

**What it costs.** During a short order one pause can still have an honest connector passed over, which is [bug 712](712-short-order-passes-over.md). No format changes.

**The tests.** The test fails without the fix. In two runs of the same case on real processes all 8 orders were paid, the first of each run in 1.8 s.
