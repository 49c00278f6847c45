# 5400. A report that is left open in a pager blocks the operator's freezes

- State: fixed
- Class: D
- Takes: a slow reader of one of the book's reports, or a long report
- Found by: an independent trial (G40)
- Tests: `TestAReportThatWaitsForItsReaderHoldsUpNoFreeze`, `TestALongReportHoldsUpNoFreeze`

**How it showed.** While `relay book trial-balance | less` was open, every freeze, issue and redemption on that machine failed as `busy`, and so did the served book. The account went on paying.

**Cause.** A replica keeps one link for each key, so commands on one machine take turns with the operator's. A report held the key from its first request to its last line, also while it waited to write.

**The fix.** A report gives the key up while its reader keeps it waiting, and every few seconds in any case. It reads by cursors, and checks the ledger's era, so it can go on over a new link.

**Cost.** Every 3 s a report pauses for 50 ms and dials again, and a freeze may wait that long. We turned down a temporary file, which would not help with a report that is long by itself.
The calls of one served book share a turn, so two reports that overlap there can still keep a command waiting. That server's own freezes never wait for them.
