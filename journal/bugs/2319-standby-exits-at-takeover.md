# 2319. A ready standby exits at its takeover, and the payments under way are never claimed

- State: open
- Class: A
- Takes: its port is taken, and distance
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F19, on the unchanged programs of 4ac16274. A ready standby exits at its takeover, and the payments under way are never claimed.

**What was tried.** No fix has been tried yet.
