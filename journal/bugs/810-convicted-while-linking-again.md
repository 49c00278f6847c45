# 810. Just after a ledger restarts, a distant honest connector is convicted

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAMissingHopIsBlamedOnlyIfItsLedgersShowThatItCouldHaveBeenMade`, `TestAConnectorHasTimeToLinkAgainAfterALedgersRestart`

**How it showed.** The sender's ledger is killed for 3 s, and the only connector is 150 ms away from it. After 7 restarts of 11 the wallet convicted that connector, and orders with 30 s to go ended as `stalled` by it.

**Promise broken.** P33: a wallet blames no connector that is not at fault.

**Cause.** The wallet is back first, and prepares just after the ledger's `since`. So it saw no break, and gave one leeway to a connector that had yet to dial, shake hands, find the leader and watch.
The fix of [bug 512](512-outage-until-the-expiry.md) allowed for a new link before a claim, but not before a missing hop.

**The fix.** For a missing hop, a break lasts until the connector can be back: 500 ms and four of its round trips to that ledger after `since`. Its leeway begins then, and it is not named for an escrow that was prepared before then.
The limits of [bug 677](677-pause-within-bounds.md) and [bug 710](710-breaks-shield-a-stall.md) are as they were. The wallet waits no longer than the next ledger's bounds, leaves time for another route, and avoids the hop even when it names nobody.

**What it costs.** A connector that stalls a payment in that time after any break is gone round up to that much later, and is avoided without being named. No format changes.
A short order gets no more time, so it can pass an honest connector over after a restart as after a pause ([bug 712](712-short-order-passes-over.md)).

**The tests.** Both fail without the fix. On real processes, at ten orders a second:

| Distance, replicas | Restarts | With a conviction | Orders |
|---|---|---|---|
| 150 ms, one, without the fix | 5 | 3 | 11 of 707 `stalled` |
| 150 ms, one | 6 | 0 | all paid |
| 80 ms, three | 5 | 0 | all paid |
| 400 ms, one | 5 | 0 | 39 of 708 `ledger_slow`, the rest paid |
