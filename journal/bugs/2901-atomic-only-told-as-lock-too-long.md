# 2901. A universal order through a connector that is `atomic_only` is refused as `lock_too_long`

- State: open
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestARouteThatIsOnlyAtomicIsNotSaidToLockTooLong`

**How it shows.** The sender is told that the route "could lock the money for longer than max_lock_ms", even with the greatest limit allowed. It is not told that atomic mode would pay.

**Cause.** Such a connector lists a gap of `LongestLock`. To explain a refusal, `Price`, in `market/plan.go`, searches with no limit on the lock, and finds that route.

**A fix to try.** Search up to `LongestLock`, and otherwise say that no route takes universal payments.
