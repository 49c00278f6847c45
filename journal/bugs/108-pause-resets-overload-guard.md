# 108. An overloaded wallet locks money for a payment that is already too late, if that payment has paused

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestOverloadLocksNothingLateEvenAfterAPause`

**Seen at ccfae1d** (unit test): "for a payment that has taken 3 s and has 7 s left, locked is true and refused is false"; 1 of 1 runs failed (deterministic); 0.01 s.

**How it showed.** The wallet's lag is 4 s. A payment is told `ledger_slow`, pauses, and is agreed to after 3 s of its 10. It is locked on every hop, and may reach its receiver too late to be paid. One that waited as long for an answer is refused, as it should be.

**Promise broken.** wallet.md: it "refuses as `busy` a payment that has already taken 2 s and has less than twice the lag left".

**Cause.** `outOfTime` (send/follow.go) measures from `queuedAt`. `admit` (gate.go) sets that afresh each time that a payment comes back to the gate, after a pause or after waiting its turn at a connector.

**The fix.** `outOfTime` measures from when the order was taken, which no pause resets.

**What it costs.** On an overloaded machine, a payment that has waited its turn at a connector is now also refused as `busy` when too little time is left.

**The tests.** The test failed as above, and passes.
