# 2622. The reference core answers a commit whose wait for its standby was cancelled

- State: fixed
- Class: A
- Takes: `pg_cancel_backend` while the synchronous standby is away, and then a failover
- Found by: a review
- Tests: `TestACommitWhoseWaitForAStandbyIsCancelledIsNotAnswered`

**How it showed.** With its standby absent, the core waited in a commit. Once that wait was cancelled it answered `committed`, though only the primary had the posting. The wallet would never have sent it again.

**Cause.** PostgreSQL reports success then, with a warning. The core kept only its own callers from cancelling.

**The fix.** A transaction that gets any warning fails. The wallet repeats it, and the repeat waits for the standby too, since every round writes.

**Cost.** None.
