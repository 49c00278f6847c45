# 10. On slow ledgers `relay init` publishes a failover that none can keep, and a connector can lose money

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestGeneratedBoundsCoverAFailoverOfASlowLedger`, `TestWalletsAllowTheLockThatSixHopsNeed`

**How it showed.** Commits took what a network's `commit_ms` said, and each ledger's leader paused once as a receiver claimed late. With commits of 6 s or 8 s the connector lost the payment.

**Cause.** `relay init` published a failover of 1.5 s whatever the commits took. A failover ends only when the new leader has committed an entry.

**The fix.** It publishes 1.5 s + `commit_ms`. The protocol's page defines the bound in that way, and the ledger's guide warns of it. A network that was made earlier keeps its entries, so its operators must publish the longer bound.

**What it costs.** Longer locks on slow ledgers: see the table in [bug 9](009-gap-counts-one-message.md). `slow-ledger`'s 75 s no longer fit four hops or more. With commits of 3 s, six hops need more than the default `max_lock` of 2 minutes, so `relay init` raises that, as it already did for long downtimes.

**The tests.** The test is the case that first showed it. It failed without this fix and bug 9's, and passes with both. `TestWalletsAllowTheLockThatSixHopsNeed` has the new sums, and holds the published failover by itself.
