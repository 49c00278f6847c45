# 304. A connector whose outgoing ledger is put back by a reload says that it has drained while it is still owed

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestAConnectorCountsWhatItPaidOnALedgerThatIsPutBack`

**How it showed.** Only in a test, as a sibling of [bug 301](301-pair-put-back.md). A connector had paid out on B for an atomic escrow that A still held, and could no longer read its letter. It started with no disk, and with a pair on A but none on B. After a reload put that pair back, nothing was under way.

**Cause.** The outgoing slot of such an escrow was looked for once, on the ledgers that had pairs at that time.

**The fix.** The connector keeps those escrows until they settle, and looks for their slots on each ledger that gets a pair later.

**What it costs.** One read for each such escrow when a ledger gets its first pair. Their memory is within the bound on older escrows. Neither was measured. No format changed.

**The tests.** The test failed without the fix, and with only that of bug 301. It passes with this one.
