# 92. One second of a clock far ahead makes a ledger of one replica refuse every escrow until that date

- State: fixed
- Class: D
- Takes: a rare fault
- Found by: the opening review
- Tests: `TestALedgerOutlivesOneSecondOfABadClock`, `TestALoneReplicaBelievesALeapThatLasts`, `TestALoneReplicaDoesNotDoubtAClockThatWasBehindAndIsPutRight`

**How it showed.** A lone replica's clock is a year ahead for one second, in which a transfer commits. The clock is put right, and the replica restarted. Every escrow is then refused as `expired`, in both modes. The operator has no way back. Three replicas shrug the same fault off.

**Cause.** With no peers, the median of the clocks is the replica's own, and the time in the log never goes back.

**The fix.** After its clock leaps ahead by over a minute, a lone replica does not lead until the new time has lasted a second for each minute of the leap, or the clock is put right. So a bad clock puts the log ahead by at most a minute, or sixty times as long as it was bad. The fixes of bugs [206](206-uncounted-pause.md) and [243](243-lone-start-ahead.md) have since let its callers' clocks end that wait, and extended it to a start. The costs below are from before them.

**What it costs.** A pause of over a minute that the machine has not counted ([205](205-lone-replica-doubts-a-pause.md), [206](206-uncounted-pause.md)) is a sixtieth longer, unless the operator restarts the replica. So is a correction of a clock that was behind from the start, as far as it goes beyond the log's time: that can be days, and `/readyz` says what to do. Ledgers of several replicas are as before.

**The tests.** Without the fix: "the log's time is 8760h0m0s ahead". With it, it passes. The others show that a pause of ten minutes costs ten seconds and makes no late claim timely, and that a clock which goes back and is put right costs nothing.
