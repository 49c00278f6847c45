# 619. A quote counts against two grants if an act for it outlives the wallet's disk

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a developer of the wallet
- Tests: `TestAGrantThatIsRefusedAQuoteOnAnOldDiskSpendsNothing`

**How it showed.** This is what remains of [bug 618](618-kill-charges-both-grants.md). One grant's act for a quote is on its way when the wallet stops. The wallet comes back with an old disk that has the quote, and reads its grants. Only then does the act land, and the quote is sent under another grant. It is paid once, and counts against both, which errs on the safe side.

**Promise broken.** A request that is refused spends nothing of its grant.

**Cause.** The note of the first grant was on the disk that was lost.

**A way to fix it.** A quote could be given to one grant by an inscription on the ledger, at the price of another trip for each payment. It has not been tried.

**The fix.** A payment's row has its quote's ID, and is written in the same commit as its grant's spending, so only one grant can have it. A write of an earlier process that lands late is refused for its term. See [Open Payments on rows](../open-payments-on-rows.md).
