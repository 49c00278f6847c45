# 2415. After a restore, `refunded` or `refused` can turn into `paid` with no waiver

- State: open
- Class: B
- Takes: operator's act (restore)
- Found by: a review
- Tests: none

**How it showed.** This is item K15 of a review of 4ac16274, which read the journal and ran nothing. **A final answer changes with no waiver.** A frozen escrow that is put back over 10 s after its ledger opens is told `refunded` and then `paid`; a repeat whose sender's deposit was lost is told `refused` and turns into `paid`. Promise 11 allows this only after a waiver.

**Cause.** A timer stands for the true condition. Sources: journal/reconciling.md, "What is weak" (1241 and 1253 may have narrowed the second case).

**What was tried.** No fix has been tried yet.
