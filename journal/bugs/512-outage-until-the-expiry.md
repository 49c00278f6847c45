# 512. A connector that misses its claim because a ledger is down until about the expiry is blamed for it

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a review of the known gaps
- Tests: `TestAConnectorIsNotBlamedForAnOutageThatEndsAtTheExpiry`, `TestAConnectorIsNotBlamedForALedgerThatIsCutOffFromEverybody`, `TestABriefOutageExcusesNoConnectorThatWillNotClaim`, `TestAProbeShowsABreakInServiceAndNothingLess`, `TestAConnectorIsNotNamedForALedgerOnTheWayThatIsDown`

**How it showed.** A universal payment's receiver is paid. Either of the connector's ledgers is down until 200 ms after the sender's escrow expires, so it cannot claim. The order ends as `stalled` by that connector, which has also lost the money. If the ledger is back 100 ms before the expiry, the claim succeeds.

**Promise broken.** A wallet blames no connector that is not at fault.

**Cause.** The only sign of an outage that the fix of [bug 485](485-paid-receiver-and-a-silent-ledger.md) knows is a late refund. This refund is within the leeway, or is on a ledger that was never down.

**The fix.** The wallet used to blame a connector unless it knew of an excuse, and each new fault needed another. It now names one only if both its ledgers show that it could have acted.
A `Sighting` says `since` when the leader has served without a break. A new term, a pause, an overdue commit and being cut off from everybody each start that anew. A connector is named for a missed claim only if it had its leeway twice over between the later `since` and the expiry, once to link again and once to claim.
So a brief outage excuses nobody. One that hands back what it could claim is always named. The same rule mends [bug 513](513-new-leader-forgets-refused-void.md) and [bug 510](510-repeat-after-restore-blames-connector.md).

A connector was also named when the next ledger on the way said nothing at all. It is still avoided between those two ledgers, but the order now ends as `ledger_slow` by the silent one.

**What it costs.** `Sighting` has two more fields, which older nodes skip. A ledger of an earlier release is taken to have had no break, unless its refund was late, so the fix needs the ledgers and the sender's wallet upgraded.
A connector that does not claim goes unnamed if a ledger has a break between about two leeways before the expiry and the wallet's look. It has lost the money all the same.
An idle leader sends about three echoes a second to its wallet, and as many among its connectors, to learn whether it is cut off. That case was run in the simulator only.
A ledger cannot tell whose fault a broken link is, so a connector that is cut off from a ledger which still hears its wallet or another member is named, as the story `cut-off` has always shown.

**The tests.** The first failed without the fix, and now also pauses each ledger. On real processes, in one run each, the sender's ledger was killed, the sender's was paused, and the receiver's was killed, until 100 ms after the expiry.
All three named the connector before the fix, and none after it. A connector that was killed is named by both.
