# 7300. A test takes the directory's gossip for a ledger's answer, and panics

- State: fixed
- Class: E
- Takes: a busy machine
- Found by: CI
- Tests: `TestPaymentsGoOnAndNoOtherMoneyMoves`

**How it showed.** The test panicked in CI at a `PageHeard`, where it expected a `Reply`.

**Cause.** The test's. Its `balances` took any message but `Compare` for its answer. `PageHeard` was once only the answer to `PageSent`, which the test never sends. But a process now begins its listing with `PageHeard` of page zero, to say that it has confirmed no page, so that a peer which remembers its earlier confirmations sends those entries again ([`sweep.go`](../../internal/directory/sweep.go)). An operator is such a peer, so the message is meant.

**The fix.** `balances` takes only a `Reply`, and reports a lost link or a refusal as a failure of the comparison.
