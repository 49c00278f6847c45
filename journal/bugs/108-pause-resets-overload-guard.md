# 108. An overloaded wallet locks money for a payment that is already too late, if that payment has paused

- State: open
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestOverloadLocksNothingLateEvenAfterAPause`

**Seen at ccfae1d** (unit test): "for a payment that has taken 3 s and has 7 s left, locked is true and refused is false"; 1 of 1 runs failed (deterministic); 0.01 s.

**How it shows.** The wallet's lag is 4 s. A payment is told `ledger_slow`, pauses, and is agreed to after 3 s of its 10. It is locked on every hop, and may reach its receiver too late to be paid. One that waited as long for an answer is refused, as it should be.

**Promise broken.** wallet.md: it "refuses as `busy` a payment that has already taken 2 s and has less than twice the lag left".

**Cause.** `outOfTime` (send/follow.go) measures from `queuedAt`. `admit` (gate.go) sets that afresh each time that a payment comes back to the gate, after a pause or after waiting its turn at a connector.

**A way to fix it.** Measure from `ordered`, or from `queuedAt` if that is zero. Tried: this test and the package's own pass. On an overloaded machine it also refuses payments that have waited their turn at a connector, which is what the document says.
