# 513. If a ledger's shortage of space ends and its leader changes before the wallet looks, an honest connector is blamed

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a review of the known gaps
- Tests: `TestANewLeaderShowsThatItCannotKnowWhatAConnectorWasRefused`, `TestAMissingHopIsBlamedOnlyIfItsLedgersShowThatItCouldHaveBeenMade`

**How it showed.** A ledger refuses a connector both its escrow and the void of its slot, for want of space. Space comes back, and the leader dies. Five seconds later a probe shows neither refusal. The test stops there. The last row of `TestAConnectorIsNotBlamedForALedgerThatHasNoSpace` shows that a wallet blames a connector whose excuse the ledger does not back.

**Promise broken.** A wallet blames no connector that is not at fault.

**Cause.** The fix of [bug 441](441-short-disk-blames-connector.md) keeps refusals in the leader's memory alone. The connector tries the void once, and must hand nothing back without it.

**The fix.** A leader is a witness only for the time that it has served, which it tells since [bug 512](512-outage-until-the-expiry.md). If either of a connector's ledgers has had a break since its incoming escrow was prepared, a missing hop is not blamed on it.
The attempt is called off at the same moment as before, as `ledger_slow` by that ledger. This also covers a forgotten `over_limit`, the restart of every replica, and a failover that only delays the hop.

**What it costs.** A connector that stalls during a break goes unnamed for that payment. Routes avoid the hop for the same times as a penalty, so a ledger that lies about its breaks wins its connectors no payments.

**The tests.** The first is the case that showed it. It asked for `unvoided`, and now also takes a `since` that is later than the refusal. The second shows that a wallet then blames nobody, and goes another way. Both fail without the fix. The case was not run from end to end.
