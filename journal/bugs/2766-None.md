# 2766. A waived connector's provisional report ends the doubt about keys

- State: fixed
- Class: A
- Takes: a restore, a waiver, and a lost payment whose surviving hops have no stub that can be read
- Found by: a review
- Tests: `TestAProvisionalReportLeavesAWaivedConnectorsKeysInDoubt`

**How it showed.** A connector reported provisionally, which says that it must look again before the ledger may open. It was waived, before or after that, and the ledger took any key. The test shows that in a ledger; the second payment was not shown on real processes.

**Cause.** The fix of [2404](2404-a-waiver-lets-a-key-pay-again.md) went by whether the connector had been heard at all.

**The fix.** A waived connector counts as away until its whole report. The rule holds from format 4.2, so older logs replay as they did.

**Cost.** Orders with old keys wait for that report.
