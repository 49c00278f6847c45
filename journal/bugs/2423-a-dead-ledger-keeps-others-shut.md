# 2423. One dead ledger keeps every restored ledger shut until a waiver

- State: open
- Class: D
- Takes: operator's act (restore)
- Found by: a review
- Tests: `TestARestoredLedgerOpensThoughAnUnrelatedOneIsDown`

**How it shows.** This is item K23 of a review. With ledger C down, a restored ledger A stays shut, waiting for the connector from B to C.

**Cause.** C may have the only hop of one of A's payments, so the connector cannot report.

**What was tried.** The way out is now safe: since [bug 2404](2404-a-waiver-lets-a-key-pay-again.md) was fixed, a waiver lets no key pay twice, and `relay ledger breaks` names whom to waive. We did not have the ledger waive by itself, since opening also starts the timer of [bug 2415](2415-a-final-answer-changes.md).
