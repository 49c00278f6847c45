# 500. A standby has no say on a lone replica's clock, so a connector that is down for a minute loses money

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the fix of bug 456
- Tests: `TestALoneReplicaHearsAStandbyInPlaceOfItsConnector`

**How it showed.** The machine of a lone replica and its wallet restarted a day ahead, while the connector was down and its standby was up with the right time. After a minute the replica believed its wallet, and refunded a held escrow. The receiver then accepted, and the connector lost 50,000. It showed in 2 runs of 2 on real processes.

**Cause.** A caller's clock counted only if an account had its name. A standby only watches its connector's account.

**The fix.** Once a connector has been waited for in vain, the clock of its account's watcher counts in its place. It does not shorten the wait, since a standby may be on the replica's machine.

**What it costs.** While a connector is down, a standby whose clock is far behind can hold up a lone replica's start, as the connector itself can in [bug 432](432-only-connector-far-behind.md).

**The tests.** The test fails without the fix, and passes with it. In one rerun on real processes, the replica waited and the connector was paid.
