# 6020. A restore lifts an operator's freeze, and the frozen connector pays out again at once

- State: open
- Class: C
- Takes: a restore from a backup that is older than the freeze
- Found by: a review (K2)
- Tests: `TestAConnectorThatWasFrozenPaysNothingOutAfterARestore`

**How it shows.** In the test an operator freezes a connector's account, and its ledger is then restored. The next payment takes 100 out of that account. [The guide](../../docs/guides/book.md#freeze-an-account) says to repeat such freezes, but nothing waits for that.

**Cause.** The freeze was only in the lost part of the log. The wallet halts its own customers until their provider confirms, and no such halt covers a connector's account.

**What to try.** Let no money leave a connector's account after a restore until the operator has confirmed its freezes, as a provider must. Hops that reconciling puts back would have to wait too.
