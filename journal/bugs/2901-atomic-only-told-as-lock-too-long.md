# 2901. A universal order through a connector that is `atomic_only` is refused as `lock_too_long`

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestARouteThatIsOnlyAtomicIsNotSaidToLockTooLong`

**How it showed.** The sender is told that the route "could lock the money for longer than max_lock_ms", even with the greatest limit allowed. It is not told that atomic mode would pay.

**Cause.** Such a connector lists a gap of `LongestLock`. To explain a refusal, `Price`, in `market/plan.go`, searches with no limit on the lock, and finds that route.

**The fix.** That search leaves such connectors out. The order gets `no_route`, whose message now says "in this mode". An `auto` order that has no committee either gets `no_committee`.

**Cost.** Up to two more searches for an order that is refused.
