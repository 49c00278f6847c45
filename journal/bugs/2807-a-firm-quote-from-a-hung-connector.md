# 2807. A firm quote through a connector that has hung fails after its restart

- State: fixed
- Class: B
- Takes: a connector that hangs for over a quarter of its firm time, and restarts with another price
- Found by: an independent trial
- Tests: `TestAQuoteIsFirmOnlyForAsLongAsASilentConnectorHasPledged`

**How it showed.** A wallet still gave firm quotes 20 s into the silence. One failed as `price_too_low`, 8 s before its `firm_until`.

**Cause.** The wallet counted the firm time from the quote. Since the fix of bug 2572, the connector's next run counts it from about when the last one stopped working.

**The fix.** A quote is firm no longer than its connectors' [pledges](2561-a-firm-quote-and-a-lost-disk.md) say. A connector that has hung renews none.

**Cost.** None beyond the pledges'. A connector of an earlier release gives none, and its quotes are as before.
