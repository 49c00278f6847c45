# 2681. Orders to a shut ledger end at once as `stalled`, and an honest connector is avoided

- State: fixed
- Class: B
- Takes: a restore, and a connector that is slow to report
- Found by: an independent trial
- Tests: `TestAnOrderToAShutLedgerWaitsAndBlamesNobody`

**How it showed.** Orders ended 46 s before their deadlines, with "KAB took its escrow and did not pass the payment on".

**Cause.** A shut ledger answers a connector's `Prepare` with `busy`. Yet it told the sender's probes that it had served without a break.

**The fix.** A sighting's `Since` counts the time for which the ledger was shut as a break, so nobody is blamed. If that is the last ledger, the attempt waits for it, since no other route would do better.

**Cost.** That attempt keeps its earlier hops locked while it waits.
