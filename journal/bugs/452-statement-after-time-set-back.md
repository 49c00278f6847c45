# 452. After a ledger's time is put back, a statement with an end date leaves out payments

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAStatementIsWholeAfterTheLedgersTimeIsPutBack`

**How it showed.** An account was paid once while its lone replica's time was a year ahead, and 1,000 times after the repair. A statement for that month had 99 lines, and no error.

**Cause.** A statement stopped reading at the first payment after its end. Since the fix of [bug 243](243-lone-start-ahead.md), a later payment may have an earlier time.

**The fix.** It reads the account's history to the end.

**What it costs.** A statement of an old period takes as long as one of the present, which already read the whole history.

**The tests.** The test is the tester's case in small. It had 199 lines of 210 without the fix.
