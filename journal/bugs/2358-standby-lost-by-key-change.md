# 2358. A change of keys by the guide leaves the standby unable to take over, in silence

- State: open
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F58, on the unchanged programs of 4ac16274. A change of keys by the guide leaves the standby unable to take over, in silence.

**What was tried.** No fix has been tried yet.
