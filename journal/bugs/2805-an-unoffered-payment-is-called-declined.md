# 2805. A payment ends as `declined`, though its receiver was never shown it

- State: fixed
- Class: B
- Takes: a receiver that has just turned automatic acceptance off, and a restart or takeover of the sender's wallet
- Found by: an independent trial
- Tests: `TestAPaymentThatWasNeverOfferedIsNotCalledDeclined`

**Cause.** The fix of bug 2351 took a payment that had arrived, was never barred and came back early for a declined one. But a prompt payment is turned away like that when it needs approval.

**The fix.** No decline is inferred of a prompt payment. It ends as [`reason_unknown`](2686-a-decline-with-its-ledger-down.md).

**Cost.** A prompt payment that a bank's core did decline gets that code too, if the word of it is lost.
