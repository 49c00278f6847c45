# 2302. Orders sent during an outage pass the halt after a restore: a frozen account pays, and withdrawn money is spent again

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F2, on the unchanged programs of 4ac16274. Orders sent during an outage pass the halt after a restore: a frozen account pays, and withdrawn money is spent again.

**What was tried.** No fix has been tried yet.
