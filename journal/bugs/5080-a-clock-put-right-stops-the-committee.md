# 5080. A notary's clock is put right while another is down, and the committee stops for as long as the step

- State: fixed
- Class: D
- Takes: a clock that is put back, and a member that is down
- Found by: an independent trial (G8)
- Tests: `TestAClockThatIsPutBackBetweenBlocksStopsNothing`

**How it showed.** One of four notaries was down. Another's clock was 20 s fast for a moment, and was then put right. At the eleventh such step the log stood still for 20 s, and a refund came 15 s late, though three members were ready and had the right time. With the fix, 609 steps stopped nothing.

**Cause.** CometBFT notes a block's commit by the wall clock, and waits until a gap after that by the wall clock too. If the clock went back in between, the wait grew by the step. A member that is next to propose then neither proposes nor votes, and the other two are no quorum.

**The fix.** The engine's timer cuts any wait before a height's first round to the gap itself. By our reading of its source, no other timeout of the engine comes from the wall clock, and we already replace the times in votes.

**Other ways.** Setting the engine's start time afresh at each step leaves a moment in which the clock can still move.

**Cost.** We did not measure it. The timer reaches two fields of a private type by name, and every test of the log would fail if a later CometBFT renamed them.
