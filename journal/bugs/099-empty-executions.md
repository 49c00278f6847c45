# 99. Eight members that ask for their own empty list of executions make a ledger sixty times slower for all

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestEmptyReadsOfExecutionsSlowNobodyElse`

**How it showed.** One member voids 50,000 slots, which stay in memory until the next checkpoint. Eight members then keep asking for `Executions` of accounts that have none. Saving an order takes over 300 ms instead of 5. Claims wait for the same rounds; no loss was shown.

**Cause.** History was indexed by account only on disk. Each request walked all that was in memory, and was charged only for what it returned.

**The fix.** Recent history has the same index by account as that on disk, made by the same code. `Executions` and `History` pass over no record that they do not return.

**What it costs.** Some 16 to 24 bytes for each record since the last checkpoint, and two or three additions to a map. Speed was not measured.

**The tests.** Without the fix, two runs of three failed, with an order taking 332 and 322 ms. The third passed, for a reason that was not traced; a checkpoint before the flood would do that. With the fix five of five passed.
