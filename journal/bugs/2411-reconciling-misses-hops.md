# 2411. Reconciling does not put back every hop that has a survivor

- State: open
- Class: A
- Takes: operator's act (restore); rare
- Found by: a review
- Tests: `TestAPayoutOnAForgottenLedgerIsFound`

**How it shows.** This is item K11, which has four parts.

- **A payment from before format 4.** If the backup has its first hop, that is now put back: see [bug 1009](1009-a-break-after-a-slow-restore.md). A hop that is lost altogether cannot be, since nothing that survives names its key or its payee. It is a break.
- **A connector that has lost its keys** cannot read to whom it paid. That is a break too.
- **A connector with no disk** does not look at a ledger on which it no longer has a pair, and so may miss the only hop that is left. The test shows this.
- **A ledger whose time lags by over a minute** could hide a hop. This was not tried.

**Why the third is still open.** The connector could read every ledger that greets it. But it cannot know when all have, and one that nobody chose could then keep any restored ledger shut. No fix was built.
