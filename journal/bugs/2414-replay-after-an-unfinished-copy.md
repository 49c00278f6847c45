# 2414. A replica that replays its log after an unfinished copy may apply a repeat differently from its peers

- State: open
- Class: A
- Takes: rare (after a restore)
- Found by: a review
- Tests: none

**How it showed.** This is item K14 of a review of 4ac16274, which read the journal and ran nothing. A replica that replays its log after an unfinished copy may apply a repeated command differently from its peers.

**Cause.** It misses the first record of a slot that was written over. Sources: journal/reconciling.md, "What is weak".

**What was tried.** No fix has been tried yet.
