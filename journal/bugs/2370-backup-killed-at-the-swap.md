# 2370. A backup cannot be restored by its name

- State: open
- Class: E
- Takes: it is killed between two renames
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F70, on the unchanged programs of 4ac16274. A backup cannot be restored by its name.

**What was tried.** No fix has been tried yet.
