# 6200. A wrong clock can have a timely order refused, or an honest connector blamed

- State: open
- Class: B
- Takes: a wallet's clock up to 10 s fast, or a connector's that is slow
- Found by: a review (K20)
- Tests: `TestAWrongClockGivesNoFalseReason`

**How it showed.** [The work on clocks](../two-clocks.md) left two cases. An order with a short deadline is refused for good as `too_little_time` if its wallet's clock is a few seconds fast. A connector whose clock is slow does not pay out, and the sender is told that it stalled. No money is lost.

**Cause.** A wallet checks a refusal for time against its ledger's time, but counts clocks within 10 s as agreeing, since a starved ledger's time lags. A connector judges an escrow's date by its own clock.

**The fix that we would try.** Judge both by the ledger's time alone, read afresh.
