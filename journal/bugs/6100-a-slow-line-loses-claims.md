# 6100. A connector loses universal payments if its line suddenly slows while many are open

- State: open
- Class: A
- Takes: a fast line that falls to 56 kbit/s, and a sender's wallet that is down or does not help
- Found by: a review (K10)
- Tests: `TestManyClaimsCrossALineThatFallsToTheStatedSlowest`

**How it shows.** A connector with the default settings has forwarded 600 universal payments. Its line to the incoming ledger falls to 56 kbit/s, which is its `slowest_line_kbit`, and all are accepted together. With the sender's wallet paused, it paid out 600 and was paid for 277. With that wallet running, it was paid for all in 2.3 s, since the origin claims too.
[The manual](../../docs/liquidity.md) allows about a dozen open payments at that speed. We did not search for the least number that loses.

**Cause.** Since [bug 1305](1305-line-collapses-in-use.md), the bytes in the line are bounded by the stated speed. The number of open payments follows the measured speed, since a limit of a dozen [would end universal mode](../slowest-line.md) for a fast connector.

**An attempt that fixed it, and was not kept.** [Two lines](../stated-line.patch) bound open payments by the stated speed too. These are single runs on two cores.

| | Without the bound | With it |
|---|---|---|
| The marked test | 600 are paid out, and 277 claimed. | 49 are paid out, and all are claimed in 4.2 s. |
| `small-universal` at 1 million an hour | It passes. | It passes. |
| `corridor` in universal mode, at 4 million an hour | It passes, with a p99 of 133 ms. | It fails: 82 orders end as `over_limit`, and the p99 is 1,003 ms. |

So by default a connector could have 49 universal payments open, however fast its line. Receivers that take a second would hold it to 49 a second.

**No other rule can fix it.** The payments are locked before anything shows that the line will fall. Each then needs 64 bytes of signature to cross it, so 56 kbit/s carries under 800 in a gap of 7.25 s. Either the connector never has more open, or somebody else claims, as the origin does when it is up.
The brief excepts the case, since the line delays messages far beyond the published bound. What is left is a choice between the bound and a faster default for `slowest_line_kbit`, which would undo [1305](1305-line-collapses-in-use.md) for those who keep the default.
Meanwhile, run a standby on another line, or set `atomic_only`.

**Why it was missed.** The tests of a line that collapses have one universal payment open.

## A review

This is not given up, since the attempt did not fail. It ended the loss, and its cost was speed and refusals before anything is locked, which the brief allows. The connector loses at the very speed that it has stated, and the manual's warning is no fix.
Nothing shows that the bound breaks the brief's load either: the run that failed had twice its rate on one corridor, and the 40 ledgers at 2 million an hour were not run.

**What is left to do:** keep the patch, and have a connector that wants more open payments state a faster line. To turn it down takes a run in which the brief's own load fails with it.
