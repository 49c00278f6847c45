# 2321. A reopened account keeps its last holder's keys and statement, so a deposit is confirmed and not made

- State: open
- Class: A
- Takes: plain use
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F21, on the unchanged programs of 4ac16274. A reopened account keeps its last holder's keys, so a deposit is confirmed and not made. The new holder reads her statement.

**What was tried.** No fix has been tried yet.
