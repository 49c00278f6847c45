# 2411. Reconciling does not put back every hop that has a survivor

- State: open
- Class: A
- Takes: operator's act (restore); rare
- Found by: a review
- Tests: none

**How it showed.** This is item K11 of a review of 4ac16274, which read the journal and ran nothing. Reconciling does not put back payments from before the upgrade, or a payout whose connector lost its keys (breaks, settled by hand). It can miss a hop altogether if a ledger's time lagged over a minute, or a diskless connector no longer has a pair there.

**Cause.** No readable stub; the pass goes back one minute. Sources: CHANGELOG.md; 1249; journal/reconciling.md.

**What was tried.** No fix has been tried yet.
