# 6100. A connector loses universal payments if its line suddenly slows while many are open

- State: open
- Class: A
- Takes: a fast line that falls to 56 kbit/s, and a sender's wallet that is down or does not help
- Found by: a review (K10)
- Tests: `TestManyClaimsCrossALineThatFallsToTheStatedSlowest`

**How it shows.** A connector with the default settings has forwarded 600 universal payments. Its line to the incoming ledger falls to 56 kbit/s, which is its `slowest_line_kbit`, and all are accepted together. With the sender's wallet paused, it paid out 600 and was paid for 277. With that wallet running, it was paid for all in 2.3 s, since the origin claims too.
[The manual](../../docs/liquidity.md) allows about a dozen open payments at that speed. We did not search for the least number that loses.

**Cause.** Since [bug 1305](1305-line-collapses-in-use.md), the bytes in the line are bounded by the stated speed. The number of open payments follows the measured speed, since a limit of a dozen [would end universal mode](../slowest-line.md) for a fast connector.

**The fix to try.** Bound open payments by the stated speed too, and have operators state a true one. Meanwhile, run a standby on another line, or set `atomic_only`.

**Why it was missed.** The tests of a line that collapses have one universal payment open.
