# 2366. A connector passes its universal share

- State: fixed
- Class: E
- Takes: a takeover while a ledger is paused
- Found by: an independent trial
- Tests: `TestTheCapCountsAnEarlierRunsPaymentsWhileTheirLedgerIsAway`

**How it showed.** This is finding F66. A standby took over while ledger A was paused. Payments from A held half of its account on B, and it gave those from H half of the rest.

**Cause.** An earlier run's payout counted only once its incoming escrow had been read.

**The fix.** A held payout counts from when its own ledger shows it. One that executes with no forward, or did in the gap before the start, counts until the ledgers that may owe it have answered its claim, or its gap has passed.
An older execution is past the bounds, and is counted as a loss is: the cap is then a share of what is left.

**Cost.** A payout does not show which ledger owes it. So after a start at which a ledger is away, that gap's executions count even if they were claimed, until a gap after their expiry. The connector may refuse universal payments meanwhile.
