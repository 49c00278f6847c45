# 10. On slow ledgers `relay init` publishes a failover that none can keep, and a connector can lose money

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestGeneratedBoundsCoverAFailoverOfASlowLedger`

**Seen at ccfae1d** (simulator): "PROMISE 2 BROKEN: c paid 30000 on B and lost its 30001 on A" with commits of 6 s and 8 s; the three controls pass; 3 runs of 3 failed, 0.5 s each.

**How it shows.** Commits take what `commit_ms` says, and each ledger's leader pauses once as a receiver claims late. The published 1.5 s is false from commits of 1 s. With a restart of the connector too, money is lost from 5.5 s, and not at 5 s. The slowest workload has 3 s.

**Promise broken.** docs/running.md: "What is published leaves slack above the file's `bounds`". So promise 2 fails in the world that the file describes.

**Cause.** `creation.bounds` in create.go publishes a flat `failoverMS`. A failover ends only when the new leader has committed: 0.6 s plus a commit. journal/timeouts.md knew, and kept it to fit `slow-ledger`'s 75 s. The ledger's guide does not warn.

**A way to fix it.** Publish `failoverMS + b.CommitMS`. Tried: this test passes, and `TestWalletsAllowTheLockThatSixHopsNeed` needs its new sum. Six hops in `slow-ledger` then lock for 100 s, beyond its 75 s: that limit or those routes must give way. Settle it with `TestTheGapCoversDelaysThatAreWithinTheBounds`, which lengthens the same gap. lab/sim/seed.go has the same constant.
