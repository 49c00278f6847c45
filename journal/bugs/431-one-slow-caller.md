# 431. One connector whose clock is two minutes slow keeps a lone replica from serving after a restart

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: a tester of the ledger
- Tests: `TestALoneReplicaWaitsOnlyForThePartOfALeapThatItsCallersDispute`

**How it showed.** A lone replica restarts after a day without entries. Its clock and its wallet's are right, and its only connector's is two minutes slow. It said that its clock had leapt ahead, and would have waited for 24 minutes.

**Cause.** The fix of [bug 243](243-lone-start-ahead.md) counted a caller that bore out all but two minutes of the leap as wholly against it.

**The fix.** The replica takes the latest time that most of its callers have reached, and doubts only the rest of the leap (ledger/leap.go). Here that is a wait of two seconds.
A connector that is behind by the whole leap still holds the replica up, which is [bug 432](432-only-connector-far-behind.md).

**What it costs.** Nothing.

**The tests.** Without the fix the test says "waited 3s for it to lead". In the case that first showed it, on real processes, the replica is now ready, and a payment is paid (one run).
