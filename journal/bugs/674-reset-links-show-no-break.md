# 674. A ledger whose links have all been reset shows no break, so an honest connector is blamed

- State: fixed
- Class: B
- Takes: a rare fault
- Found by: a tester of the fixes
- Tests: `TestALedgerWhoseLinksHaveAllEndedShowsABreak`

**How it showed.** A universal payment's receiver is paid. Every link to either ledger is reset and refused until just after the sender's escrow expires. The order ends as `stalled` by the connector, in 6 runs of 6 on real processes.

**Cause.** The fix of [bug 512](512-outage-until-the-expiry.md) took a leader to be cut off once its callers had left an echo unanswered. With every link ended it had nobody to ask.

**The fix.** That time also runs if no member has spoken since a caller's link ended, or since the term began.

**What it costs.** A connector that is a ledger's only caller can make a break by hanging up, as it already could by silence.

**The tests.** The test fails without the fix. The tester's case was rerun once for each ledger, with one replica and with three, and named nobody.
