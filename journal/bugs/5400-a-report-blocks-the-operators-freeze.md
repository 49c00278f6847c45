# 5400. A report that is left open in a pager blocks the operator's freezes

- State: open
- Class: D
- Takes: a slow reader of one of the book's reports, or a long report
- Found by: an independent trial (G40)
- Tests: none

**How it showed.** While `relay book trial-balance | less` was open, every freeze, issue and redemption on that machine failed as `busy`, and so did the served book. The account went on paying.

**Cause.** A replica keeps one link for each key, so commands on one machine take turns with the operator's. A report held the key from its first request to its last line, also while it waited to write.

**The fix that we would try.** A report gives the key up while its reader keeps it waiting, and every few seconds in any case. It reads by cursors, and checks the ledger's era, so it can go on over a new link.
