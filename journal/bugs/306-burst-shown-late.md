# 306. A standby whose file lacks a pair claims a burst slowly if the incoming ledger shows it late

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestABurstIsClaimedAtOnceThoughTheIncomingLedgerShowsItLate`

**How it shows.** This is what remains of [bug 302](302-burst-on-a-lacking-pair.md). The standby has no pair with B. It hears of 100 executions there before A has shown it their incoming escrows, as it might while A changes its leader. Only 32 claims then go at a time, even once A has shown them all. With thousands at once and a distant ledger some could be late, as in that bug. Only the test has shown this, and no loss has been seen.

**Cause.** A claim is judged proven or not once, when it is queued. The same limit meets the claims for any escrows beyond the 131,072 that are remembered for a ledger, which a flood could bring about.

**What was tried.** Nothing yet. A waiting claim could be moved to the ordinary queue when its escrow is shown, which takes an index of the waiting claims by escrow. A standby that has all its connector's pairs is not affected.
