# 2403. A sender is charged and told `paid` while a universal payment's last hop is refunded

- State: open
- Class: A
- Takes: hostile member (the receiver's wallet declines, yet sends `Signed`)
- Found by: a review
- Tests: none

**How it showed.** This is item K3 of a review of 4ac16274, which read the journal and ran nothing. A sender is charged and told `paid` while the last hop is refunded and a connector keeps the money. It used to need the connector's help; 1004's fix removed that need.

**Cause.** f5d8c0e3: an origin claims on a bare signature. Sources: journal/in-flight-at-a-restore.md.

**What was tried.** No fix has been tried yet.
