# 2373. A saved acceptance is refunded, though the notaries were back 3 s before its deadline

- State: open
- Class: E
- Takes: the notaries are cut off or restart
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F73, on the unchanged programs of 4ac16274. A saved acceptance is refunded, though the notaries were back 3 s before its deadline.

**What was tried.** No fix has been tried yet.
