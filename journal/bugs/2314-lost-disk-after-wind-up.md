# 2314. A notary with a new disk never becomes ready, and no member may stop

- State: open
- Class: D
- Takes: a lost disk after a winding up
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F14, on the unchanged programs of 4ac16274. A notary with a new disk never becomes ready, and no member may stop.

**What was tried.** No fix has been tried yet.
