# 2417. A connector's restart or takeover breaks a firm quote, and `too_expensive` can rest on old prices

- State: open
- Class: B
- Takes: ordinary fault; plain use in a large network
- Found by: a review
- Tests: none

**How it showed.** This is item K17 of a review of 4ac16274, which read the journal and ran nothing. A firm quote is broken by its connector's restart or takeover; `too_expensive` can rest on prices that are minutes old, or on a hostile wallet's replayed listing.

**Cause.** Replaced prices are in memory; routes use hearsay. Sources: journal/remittance.md, sleeping-peers.md; 1901.

**What was tried.** No fix has been tried yet.
