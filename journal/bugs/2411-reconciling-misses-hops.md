# 2411. Reconciling does not put back every hop that has a survivor

- State: fixed
- Class: A
- Takes: operator's act (restore); rare
- Found by: a review
- Tests: `TestAPayoutOnAForgottenLedgerIsFound`, `TestAHopOnALedgerWhoseTimeLagsIsFound`, `TestALedgerThatMakesUpHopsHoldsBackOurReportOnlyUntilItIsExpelled`

**How it showed.** This is item K11. In two cases a connector missed a payment's surviving hop, so it was unpaid with no break, and the key could pay again.

- It had lost its disk, and no longer had a pair on that hop's ledger.
- That ledger's time lagged by over a minute. The simulator showed this with a lag of three.

**Cause.** A connector read only the ledgers that it remembered, and stopped at the first hop that had settled before the window by that ledger's time.

**The fix.** A connector that has ever restarted reads every ledger in the directory. One that nobody chose may make hops up, so the connector looks into at most 256 that lack its own note.
Beyond that it makes no report, and logs the choice: list a pair on that ledger, or have it expelled. An expulsion now also ends the wait for a ledger's answer.

A hop now counts if its settlement *or its deadline* is late enough, and the pass ends only at a whole page with none. A lagging ledger could still hide a hop behind a page of others that all settled over a minute after their deadlines.

We first meant to read the other ledgers only if the connector's disk was new. But an old disk, or a standby's, may lack a ledger too. To measure a ledger's lag would miss one that has since been put right.

**What stays a break.** A hop from before format 4 that is lost altogether, or one whose connector has lost its keys, cannot be put back, since nothing that survives names its key or its payee. Each is listed for the operator, as promise 11 says.

**Cost.** At a restore each connector dials every ledger, and reads one more page of each. A dead ledger now keeps a restored one shut even if nobody traded on it ([2423](2423-a-dead-ledger-keeps-others-shut.md)).

**What was left** became [2789](2789-payout-at-a-forgotten-price.md) and [2795](2795-hop-behind-stragglers.md).
