# 2315. A damaged volume that is taken out, as the guide says, is not fetched again

- State: open
- Class: E
- Takes: a disk fault
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F15, on the unchanged programs of 4ac16274. A damaged volume that is taken out, as the guide says, is not fetched again.

**What was tried.** No fix has been tried yet.
