# 303. A connector that hears late of an outgoing ledger misses a claim

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix of bug 210
- Tests: `TestAConnectorClaimsForALedgerOfWhichItHearsLate`

**How it showed.** Only in a test. A connector lost its disk, and with it its knowledge of ledger B. A showed a held universal escrow before any peer had told of B. The outgoing escrow had executed on B more than two gaps before, and was never claimed. With real processes it was claimed in three runs of three, probably because the news of B came first.

**Cause.** An old escrow was sought only on the ledgers known when it was shown. A later ledger's executions were read back only two gaps.

**The fix.** Each ledger remembers when the oldest escrow sought for it was prepared. When a new ledger is watched, the executions of the others are read back to that time, as they are for an escrow that was skipped for lack of memory.

**What it costs.** More history may be read when a ledger joins, at the lowest priority. That was not measured. No format changed.

**The tests.** Both cases, with and without a pair on A, failed without the fix and pass with it. The standby shares the code, and has no test of its own for this.
