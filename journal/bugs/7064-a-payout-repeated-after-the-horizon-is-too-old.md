# 7064. A payout that was never made is `too_old` if it is repeated much later

- State: fixed
- Class: B
- Takes: a lost order, and a repeat after the ledger's horizon
- Found by: an independent trial
- Tests: `TestAPayoutWithAPlainKeyIsPaidThoughItsSweepIsBeyondTheHorizon`

**How it showed.** A payout with a plain key never reached the wallet, and its money was swept back. A horizon later the wallet called the key free, but the desk said `too_old` at every repeat.

**Cause.** The fix of [5190](5190-a-provider-has-the-desk-bring-all-its-money.md) gave a claim on a sweep a key with that sweep's time. A ledger refuses a key from before its floor.

**The fix.** Those keys have no time. They cannot take the payout's, since all payouts must share one numbering for a sweep.

**Cost.** The ledger remembers each claim's key, as it does any plain one. There is a claim only when an order was lost.

**Why it was missed.** The simulator and `lab/check` have no desk, `lab/life` repeats at once, and the audit does not see answers.
