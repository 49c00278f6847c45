# 306. A standby whose file lacks a pair claims a burst slowly if the incoming ledger shows it late

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a developer of the connector
- Tests: `TestABurstIsClaimedAtOnceThoughTheIncomingLedgerShowsItLate`, `TestParkedDustKeepsNoEscrowFromBeingKnown`

**How it showed.** This is what remained of [bug 302](302-burst-on-a-lacking-pair.md). The standby has no pair with B. It heard of 100 executions there before A had shown it their incoming escrows, as it might while A changes its leader. Only 32 claims then went at a time, even once A had shown them all. With thousands at once and a distant ledger some could have been late. No loss was seen.

**Cause.** A claim was judged proven or not once, when it was queued. The same limit met the claims for any escrows beyond the 131,072 that were remembered for a ledger, which a flood could bring about.

**The fix.** It is that of [bug 268](268-pressing-claims-fill-a-link.md). Claims that wait are indexed by escrow, and are proven when the escrow is shown. A ledger gives notice of each escrow as it falls due, and those notices have room that parked dust cannot take.

**What it costs.** See bug 268.

**The tests.** Without the fix, the first saw 32 claims for 100 escrows, and with it all leave at once. The second needs the notices, and was not run without them.
The case that showed bug 302 was run again on real processes. All 4,000 payments were claimed by 3.3 s after the deadline, by a standby and after a restart (one run of each).
