# 1862. The export of a quiet period closes at the cursor 0

- State: fixed
- Class: B
- Takes: a period in which no money moved, on a ledger whose earlier movements are all in its archive
- Found by: the independent trial of the horizon
- Tests: `TestTheExportOfAQuietPeriodEndsWhereTheNextCanGoOn`

**How it shows.** The next export, after that cursor, has every entry of the ledger's history again.

**Cause.** The period's first cursor was that of the last movement before it. The ledger leaves out what it archived before the period, so none was found.

**The fix.** The period begins where the reading ends.
