# 2304. A payment of 1,000 is returned for 1,900

- State: open
- Class: A
- Takes: a restore that leaves a blocked break
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F4, on the unchanged programs of 4ac16274. A payment of 1,000 is returned for 1,900.

**What was tried.** No fix has been tried yet.
