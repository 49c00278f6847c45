# 606. A `downtime` or a bound that is no whole number of microseconds fails every universal payment

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestAMarginIsNotShortenedByBeingAddedToAnInstant`

**How it showed.** With a connector's `downtime` at 3.3333333 s, 6 payments of 6 were refused as `too_little_time`.

**Cause.** Instants are in microseconds. The sender added the gap to one, which dropped the rest, and the connector found the result too short. A ledger's `worst` met the same at the last hop.

**The fix.** `SafeGap` and `Bounds.Worst` round up to a microsecond.

**What it costs.** Nothing. For an odd `downtime` the connector must have the fix, and for an odd bound the senders' wallets too.

**The tests.** The test fails without the fix. On real processes every payment was paid, with an odd `downtime` and with an odd bound.
