# 2365. A connector passes its ceiling

- State: fixed
- Class: E
- Takes: a reload, or a takeover while a ledger is paused
- Found by: an independent trial
- Tests: `TestACeilingCountsEveryPaymentUnderWay`, `TestACeilingCountsAnEarlierRunsPayoutsThatMayComeBack`

**How it showed.** This is finding F65. A connector filled the room under a ceiling twice, if a reload brought the ceiling, or if a standby took over while the first payment's outgoing ledger was paused.

**Cause.** Incoming escrows were counted only while there was a ceiling, and after a start only once their payouts had been read.

**The fix.** They always count. One that an earlier run may have forwarded counts until its slot shows otherwise.
Two more cases were found by reading. An earlier run's held payouts may come back, and now count too. And an account with a ceiling takes nothing until its ledger has shown every escrow that it holds.

**Cost.** One entry in a map for each payment, and refusals for as long as that showing takes.
