# 24. A connector that restarts behind parked dust never claims a payment, though it has minutes left to do so

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAConnectorThatIsBackInTimeClaimsBehindParkedDust`

**Seen at ccfae1d** (simulator): "paid 30,000 on B, was back with 5m44s in which to claim, and its 30,001 on A was refunded. Losses that it reports: 0"; 1 of 1, 2 s. Both controls pass.

**How it shows.** A wallet parks 4,500 padded cents, and pays itself through the connector. The connector is down for 15 s, in which the thief claims. It comes back in good time, never claims, and logs no loss.

**Promise broken.** ledger.md: skipping "loses no claim"; promises.md 2, "logs each loss". The outage exceeds `downtime`, so promise 2 itself is arguable. journal/claims-under-dust.md accepts this only for a sender who held more than could be forwarded, and the thief can arrange that.

**Cause.** `venue.recovers` skips older escrows beyond a party's 40 MB, "since the poll of executions finds those". But `venues.ready` polls back only `lookBack`, twice the gap (9.6 s). An execution older than that, whose incoming escrow was skipped, is found by neither.

**A way to fix it.** Read executions back by `max_hold` at least, or to the oldest skipped escrow. Tried with one hour: passes. First let fresh executions overtake old ones (see the third ledger's bounds), or this makes that bug the rule.
