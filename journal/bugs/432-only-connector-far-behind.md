# 432. If a lone replica's only connector has a clock that is hours behind, a restart after a long idle time waits a sixtieth of that

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: a tester of the ledger
- Tests: `TestALoneReplicaIsNotHeldUpByItsOnlyConnectorsClock`

**How it shows.** A lone replica restarts after a day without entries. Its parties are its wallet and one connector, whose clock is a day behind, or which says so. The replica says that its clock has leapt ahead, and waits for 24 minutes, or for `relay ledger --clock-is-right`. If a universal escrow is held for that connector, the wait lasts until it would have expired too ([bug 661](661-disputed-leap.md)). Nothing is lost. This is what is left of [bug 431](431-one-slow-caller.md).

**Promise broken.** Every node recovers by being started again.

**Cause.** The wallet is for the leap and the connector against it, and a tie loses.

**Why its callers cannot settle it.** The replica sees just the same if it shares a machine with its wallet, and that machine restarts at once with its clock a day ahead. To believe the leap then costs the connector money, as in [bug 430](430-lone-poll-too-short.md).
So a vote for the replica's own clock would trade this wait for that loss. Only a further clock can break the tie. Other members' clocks are not used for it, since any stranger could then decide.

**The fix.** A lone replica now [asks notaries](../lone-clock.md), and no caller's clock counts. A network with no notary at all keeps the old rule, which is [bug 1200](1200-no-notary-no-clock.md).
