# 8090. A rebalance just after a treasury is set up is refunded

- State: fixed
- Class: E
- Takes: a payout to the connector itself, within 2 s of the reload that gave it that treasury account
- Found by: CI
- Tests: `TestARebalanceNeedNotWaitForTheFirstSweep`

**How it showed.** `examples/firm/run` failed once in CI, and once in 39 runs beside it. Its rebalance ended as `deadline_passed`. In the run whose logs we kept, it was ordered under 2 s after the reload.

**Cause.** Only a sweep turned on the treasury account's automatic acceptance, and an offer that comes before that is not accepted. The window had been a second. It became two when an idle connector's chores were made to share one wake-up.

**The fix.** A payout to the connector itself turns acceptance on when it checks the receiving account. That costs one more call, once. Somebody else's payment in that window still goes unanswered.
