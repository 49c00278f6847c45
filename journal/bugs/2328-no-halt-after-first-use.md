# 2328. A restore does not halt money if the back office was first used after the backup, so withdrawn cash is spent again

- State: open
- Class: A
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: none

**How it showed.** This is finding F28, on the unchanged programs of 4ac16274. A restore does not halt money if the back office was first used after the backup, so withdrawn cash is spent again.

**What was tried.** No fix has been tried yet.
